# L9: `syncfs`, `sync` and `umount` returned without saving

**How it showed.** On a user's mount, or root's without loop devices, `sync -f` or `umount` returned 0, the node was killed, and the file was gone. `shoal bench faults` failed for any user but root.

**Cause.** Linux passes those calls on only to a mount on a block device, and `syncfs` only since 6.18. The mount just logged a warning.

**Fix.** Such a mount commits each change before it answers (`change!` in `fuse/requests/`, and writes), and lends no rings. So those calls have nothing left to save. A batch of tags is committed on every mount.
`--only-fsync-saves` turns it off. The benchmarks other than `faults` save by `fsync`, and give that flag to a cluster that they start.

A mapping's write-back is committed before its answer, so `munmap` and `close` save. At first it wasn't if a recall or a closing lease was waiting, since pages are then dropped one at a time,
and `munmap` and `syncfs` could return 0 before the commit. But whatever waits for a file's write-backs waits for all of them. So one stays unanswered until the others are committed,
and a second drop goes on behind it (`fuse/anchors.rs`). The warden goes round that one, as it does round a page that is being read.

**What is left.** `syncfs` doesn't wait for stores to a mapping that is *still mapped*: the trial `syncfs-of-a-mapping`, which is expected to fail. Save a mapping by `msync` or `fsync` there.

**Tests.** The trials `syncfs-unheard`, `umount-without-loop`, `syncfs-after-unmapping` and `unmapping-behind-a-drop`; `a_users_mount_has_committed_each_kind_of_change_when_it_answers`; `only_fsync_saves_turns_that_off`.
`without_a_loop_device_syncfs_saves` no longer accepts a warning in place of the data.

`shoal bench faults` took any successful sync as proof that its mount was alive. An unheard `syncfs` succeeds on a dead mount, which no daemon can change, and truthfully, since all that was answered is saved.
On such a mount the judge now still holds it to every earlier change, but takes only the other forms as proof of life.

**Cost.** On those mounts each change takes as long as an `fsync`, and `shoal run` gains nothing.

An independent check ran `shoal bench faults` with no loop devices, 4 nodes for 50 s, once each way. As built it was clean. With every mount forced to `--only-fsync-saves`, so that `syncfs` lies, the new judge reported 26 losses.
So it hides no loss. It also read every request for a change that is answered before its commit, and found only the write-backs above.
