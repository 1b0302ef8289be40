# H181: a machine that has mounted only a copy refuses the original (open)

**How it showed.** An independent tester of the disks found it. A test machine mounted a backup in a drill, and the backup was deleted. That machine then refused the running original as an old copy.

**Cause.** The mounts' notes of [L21](L21-only-disk-rolled-back.md). The machine has one note, of a store that is gone, and meets a disk at a new address that hasn't reached it. That is just what it sees when the true disk is lost and a backup stands in. The copy's own server can't tell it either, if that is on a new machine.

**What was weighed.** Taking the notes out would bring a loss back, which is worse. Passing a disk whose store has run since before the note was made would pass one that a move left behind, as in [L184](L184-backup-beside-a-store-left-behind.md). It would also fail once the original's store restarts. Neither was built.

**Why it stays.** Swap the trial's names: the disk has moved to `b` while its former store and server ran on, `b` has the last syncs, and `b` is lost. The test machine and both disks have been through the same steps, and now it must refuse `a`, as it does.
That the machine only looked doesn't help, since it can't know what others had synced at `b` before it came.

**Wider since [L182](L182-mount-after-a-move.md) and [L185](L185-older-id-and-a-new-server.md).** It holds for an accepted copy at any address, and for a machine that knows the original but couldn't reach its store when it first mounted the copy. That has the steps of `mount-of-a-disk-left-behind`.

**What changed.** The refusal advised only `--accept-rollback`, which stops a sound volume. It now also names the notes to delete. That is no fix.

**Test.** The trial `mount-that-met-only-a-copy`, which is expected to fail.
