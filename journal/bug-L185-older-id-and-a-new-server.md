# L185: a backup with an older id passed stores and mounts, and the true disk was then refused (partly open)

**How it showed.** An independent tester of the disks found it. A backup from before an accepted rollback took the true disk's place, under a new server. The store and the mount had seen more, and both took it. With the true disk back, the store called that one old.

**Cause.** [L162](bug-L162-backup-from-before-an-acceptance.md) was mended only for servers. And the fix of [L131](bug-L131-abandoned-disk-and-another-server.md) marked every other id as replaced, even a later one.

**Fix.** A mount refuses an unknown id that is older than one that it has mounted from the same address (`cluster/seen/mounts.rs`).

**Test.** The trial `older-id-refused-by-a-mount`.

**Undone.** For a while a store marked no id that was accepted later than its disk's. That caused [L187](bug-L187-copy-of-a-rehearsal.md), so the true disk's refusal is open again, as [H187](bug-H187-true-disk-after-an-older-id.md).

**Cost.** A machine that has mounted only an accepted copy refuses the original at that copy's address, as in [H181](bug-H181-mount-that-met-only-a-copy.md).

**Still open:** the store's machine doesn't give the backup away (`older-id-and-a-new-server`, expected to fail). Its notes are the same when a move was rehearsed there with an accepted copy, and the true disk then arrives, which must be served (`old-disk-after-a-rehearsed-move`).
Left to try: keep the disk's list of starts in the note, and refuse an unknown id that has done nothing beyond it.
