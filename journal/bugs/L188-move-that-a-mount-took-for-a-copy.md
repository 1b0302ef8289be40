# L188: a mount took a backup from before a move, at the true disk's own address

**How it showed.** An independent tester of the notes found it. A disk moved while its former store ran. With a store and servers on new machines, the machine that had synced a file then mounted a backup without it.

**Cause.** The mount had taken the move for a copy. Since the fix of [H186](H186-move-to-where-a-copy-was.md), it set a copy's notes aside for any disk that hadn't gone through the copy's start.

**Fix.** That is undone: an address's notes always count (`cluster/seen/places.rs`). Setting them aside only for a disk that has reached the former address's notes would still pass the disk left behind, so that wasn't built.

**Test.** The trial `mount-that-took-a-move-for-a-copy`.

**Cost.** H186 is open again for mounts. A later backup at a third address still passed, until the rest of [L182](L182-mount-after-a-move.md) was mended.
