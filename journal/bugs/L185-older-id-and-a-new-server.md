# L185: a backup with an older id passed stores and mounts, and the true disk was then refused (partly open)

**How it showed.** An independent tester of the disks found it. A backup from before an accepted rollback took the true disk's place, under a new server. The store and the mount had seen more, and both took it. With the true disk back, the store called that one old.

**Cause.** [L162](L162-backup-from-before-an-acceptance.md) was mended only for servers. And the fix of [L131](L131-abandoned-disk-and-another-server.md) marked every other id as replaced, even a later one.

**Fix.** A mount refuses an unknown id that is older than one that it knows, at any address (`cluster/seen/places.rs`).
A store's machine can't tell such a backup from the true disk that follows a rehearsal with an accepted copy. So it only tells the servers that it knows a later id (`cluster/seen/stores.rs`), and a server refuses the disk unless it has itself served that id before.

**Test.** The trials `older-id-refused-by-a-mount`, `older-id-and-a-new-server`, `older-id-and-a-known-mount` and `mount-after-a-restore-elsewhere`.

**Undone.** For a while a store marked no id that was accepted later than its disk's. That caused [L187](L187-copy-of-a-rehearsal.md).

**Cost.** [H230](H230-rehearsed-move-and-a-new-server.md). A machine that has mounted only an accepted copy refuses the original once that copy is gone, as in [H181](H181-mount-that-met-only-a-copy.md). A store has one more question to answer.

**Still open, and no fix is possible:** a server that knew the older id, and missed the restore (`older-id-and-its-own-server`, expected to fail).
That trial has the very commands with which `copy-of-a-rehearsal-comes-back` begins. A copy is accepted and used at a new address under another server. Then the earlier disk comes there under its own.
If the copy was a rehearsal that disk must be served, and if it was a restore it must not be. Only the operator knows which.
The list of starts doesn't help, since in both the earlier disk has done nothing since the copy was made.
