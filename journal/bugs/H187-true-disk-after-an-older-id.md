# H187: a store's machine that has served an older backup refuses the true disk (partly open)

**How it showed.** An independent tester of the disks found it, as part of [L185](L185-older-id-and-a-new-server.md). A backup from before an accepted rollback was served by mistake. With the true disk back, the store called that one old.

**Cause.** The store marks the volume's other ids as replaced when a leader first writes to a new one ([L131](L131-abandoned-disk-and-another-server.md)).

**What was tried.** Sparing an id that was accepted later. That caused [L187](L187-copy-of-a-rehearsal.md), a loss, and was undone. The store sees the same in both: a later id, then an earlier one that is written to, and then the later one again.

**Fix, in part.** A server that is new to the backup no longer serves it (L185), so nothing is marked. The trial `older-id-and-a-known-mount` shows that.

**Still open,** where L185 is. `true-disk-after-an-older-id`, which is expected to fail, has the commands of `copy-of-a-rehearsal-comes-back`, in which the later id must be refused. The server at the end differs, but the store and the mount can't know that it is right. So a fix would bring L187 back.
