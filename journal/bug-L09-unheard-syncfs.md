# L9: `syncfs`, `sync` and `umount` returned without saving

**How it showed.** On a user's mount, or root's without loop devices, `sync -f` or `umount` returned 0, the node was killed, and the file was gone. `shoal bench faults` failed for any user but root.

**Cause.** Linux passes those calls on only to a mount on a block device, and `syncfs` only since 6.18. The mount just logged a warning.

**Fix.** Such a mount commits each change before it answers (`change!` in `fuse/requests/`, and writes), and lends no rings. So those calls have nothing left to save. A batch of tags is committed on every mount.
`--only-fsync-saves` turns it off. The benchmarks other than `faults` save by `fsync`, and give that flag to a cluster that they start.

**What is left.** The kernel starts writing back a mapping's dirty pages at `syncfs`, but doesn't wait for them. A write-back is committed before its answer, so `munmap` and `close` save. It isn't if a recall
or a closing lease is waiting for it, since pages are then dropped one at a time. The commit follows at once, and a `close` waits for it.
Both lose stores after a `syncfs` that returned 0: the trials `syncfs-of-a-mapping` and `syncfs-after-unmapping`, which are expected to fail. Save a mapping by `msync` or `fsync` there.
The first seems beyond a daemon, which hears neither of the store nor of the call. For the second, holding back the answer would leave the warden's sweep unfinished, and so end the mount in every outage; that is untried.

**Tests.** The trials `syncfs-unheard` and `umount-without-loop`; `a_users_mount_has_committed_each_kind_of_change_when_it_answers`; `only_fsync_saves_turns_that_off`.
`without_a_loop_device_syncfs_saves` no longer accepts a warning in place of the data.

`shoal bench faults` took any successful sync as proof that its mount was alive. An unheard `syncfs` succeeds on a dead mount, which no daemon can change, and truthfully, since all that was answered is saved.
On such a mount the judge now still holds it to every earlier change, but takes only the other forms as proof of life.

**Cost.** On those mounts each change takes as long as an `fsync`, and `shoal run` gains nothing.

An independent check ran `shoal bench faults` with no loop devices, 4 nodes for 50 s, once each way. As built it was clean. With every mount forced to `--only-fsync-saves`, so that `syncfs` lies, the new judge reported 26 losses.
So it hides no loss. It also read every request for a change that is answered before its commit, and found only the write-backs above.
