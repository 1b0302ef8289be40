# H230: after the fix of L185, a new server refuses the true disk where a move was rehearsed (open)

**How it showed.** By reading, while [L185](L185-older-id-and-a-new-server.md) was being mended. A store's machine has served only an accepted copy. The true disk moves there, and a server that has never served it refuses it as old.

**Cause.** That machine and that server see just what they see in `older-id-and-a-new-server`: a later id that was used, and then an earlier one. There the disk lacks synced files.

**Why it stays.** No rule can do both, and the loss was worse. One of the volume's own servers takes the disk, and once it has written, so does any other.

**Test.** The trial `rehearsed-move-and-a-new-server`, which is expected to fail.
