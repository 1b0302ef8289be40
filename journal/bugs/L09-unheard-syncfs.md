# L9: `syncfs`, `sync` and `umount` returned without saving

**How it showed.** On a user's mount, or root's without loop devices, `sync -f` or `umount` returned 0, the node was killed, and the file was gone. `shoal bench faults` failed for any user but root.

**Cause.** Linux passes those calls on only to a mount on a block device, and `syncfs` only since 6.18. The mount just logged a warning.

**Fix.** Such a mount commits each change before it answers (`change!` in `fuse/requests/`, and writes), and lends no rings. So those calls have nothing left to save. A batch of tags is committed on every mount.
`--only-fsync-saves` turns it off. The benchmarks other than `faults` save by `fsync`, and give that flag to a cluster that they start.

A mapping's write-back is committed before its answer, so `munmap` and `close` save. At first it wasn't if a recall or a closing lease was waiting, since pages are then dropped one at a time,
and `munmap` and `syncfs` could return 0 before the commit. But whatever waits for a file's write-backs waits for all of them. So one stays unanswered until the others are committed,
and a second drop goes on behind it (`fuse/anchors.rs`). The warden goes round that one, as it does round a page that is being read.

Stores to a mapping that is *still mapped* seemed beyond a daemon, which hears neither of the store nor of the call. `syncfs` doesn't wait for FUSE's write-backs. But it does wait for one pass of the flusher,
and that waits for a `SETATTR` for each inode whose attributes are dirty. So while such pages exist, the node keeps a file that doesn't exist dirty, the *bell* (`fuse/bell/`).
At its `SETATTR` the node makes it dirty again, drops the pages that can be stored to, and answers once they are committed.

Making it dirty is the hard part. With the node paused, `syncfs` still returned after each of `O_TMPFILE`, a write, a store, `link`, `unlink`, `utimes`, `setxattr` and `fallocate`.
The write-back cache would do it, but then the kernel ignores other nodes' sizes. What works is a direct write that finds the file shorter at its end, which the node can bring about step by step.
That was tried on Linux 7.3 alone, and is no promise of the kernel's. If a step fails, the mount logs a warning and goes on as before.
The bell is kept open, since the kernel would complain of a dirty inode that nobody holds.

**What is left.** From reading the kernel: since Linux 7, the machine-wide `sync` only wakes FUSE's flusher, and waits for nothing of such a mount. No daemon can hold it. The stores are saved a moment later.
The bell is opened through a directory of the mount, and after `umount -l` no process may have one. Root's node then opens it by its number, beside any file that some process has: the trial `syncfs-after-lazy-unmount`, which failed before.
A user may not open by number, and root can't without breaking a lease if every file in use has one. For those see [the spare](#a-spare-way-to-the-bell).
If a directory's lock in the kernel keeps the node from the bell for three leases, pages are given out meanwhile without it.

**Tests.** The trials `syncfs-unheard`, `umount-without-loop`, `syncfs-after-unmapping`, `unmapping-behind-a-drop`, `syncfs-of-a-mapping` and `syncfs-of-many-mappings`; `a_users_mount_has_committed_each_kind_of_change_when_it_answers`; `only_fsync_saves_turns_that_off`.
`without_a_loop_device_syncfs_saves` no longer accepts a warning in place of the data.

`shoal bench faults` took any successful sync as proof that its mount was alive. An unheard `syncfs` succeeds on a dead mount, which no daemon can change, and truthfully, since all that was answered is saved.
On such a mount the judge now still holds it to every earlier change, but takes only the other forms as proof of life.

**Cost.** On those mounts each change takes as long as an `fsync`, and `shoal run` gains nothing.
The first fault of a writable mapping takes some milliseconds more, and its pages are dropped at each `syncfs` and each periodic write-back.
Those wait for a paused node, and before Linux 7 so does `sync`, which can hold up a suspend. A user's mount that has no copy stays busy for a moment after the last `munmap`.

An independent check ran `shoal bench faults` with no loop devices, 4 nodes for 50 s, once each way. As built it was clean. With every mount forced to `--only-fsync-saves`, so that `syncfs` lies, the new judge reported 26 losses.
So it hides no loss. It also read every request for a change that is answered before its commit, and found only the write-backs above.

**An independent check** of the bell ended 130 nodes, a user's and root's without loop devices, while three programs mapped, stored, called `syncfs`, unmapped and renamed.
Each was killed, paused and then killed, killed with its warden, or asked to stop. Each ended within 2 s and could be restarted, and the kernel gave no warning. The machine-wide `sync` and older kernels weren't tried.
A second one read the bell's code, and found no way for it to lose or change a byte. A step that fails only leaves the mount as it was without a bell.

## A spare way to the bell

**How it showed.** A program mapped a file, the mount was detached, and only then did it store and call `syncfs`. That returned 0, and the stores were lost with the node: on a user's mount, and on root's if the file had a lease.

**Cause.** The node hears neither of `mmap` nor of the detaching in time, and afterwards had no directory through which to open the bell.

**Fix.** As such a mount begins, its node makes a copy of it that isn't in the tree, and opens the bell through that (`fuse/bell/spare.rs`). A copy never makes `umount` fail. A user's node makes it in a user namespace that lasts for one call.
The copy would keep the file system from ending, so the node lets go of it once the mount has left its namespace and no file or directory is open. The older ways remain for after that.
Where user namespaces are forbidden, a user's node holds the mount itself instead, while any file is open with `O_RDWR`.

**Tests.** The trials `users-syncfs-after-lazy-unmount`, `users-syncfs-with-no-namespaces` and `detached-syncfs-of-a-leased-file`, which failed before. `users-node-ends-with-its-mount` and `users-node-ends-with-no-namespaces` show that the spare keeps no node alive.

**Cost.** One more thread, which reads the table of mounts when that changes. The node ends up to 20 ms later after `umount`.

Without a copy, `fusermount -u` fails if it comes before the node has heard of the last `close`. Run right behind that `close`, on two cores beside three busy loops, it failed 0 times in 60. It does after an exit with hundreds of files, or beside a bind mount: [H123](H123-unused-mount-is-busy.md).

## A file that is opened after the detaching

The node let go of its spare once nothing was open, but a working directory or an `O_PATH` descriptor can still lead to a file. The kernel tells a daemon of neither.
So the node now looks for those in `/proc`, and keeps the spare while any process has one, or has the mount in its own namespace. Such a process keeps the file system from ending anyway.

**Tests.** The trial `users-syncfs-of-a-reopened-file`, which failed before, and `users-node-ends-after-its-last-path`. **Cost.** One search of `/proc` before the node ends.

**Still open.** That does nothing where user namespaces are forbidden, or for a process that the node can't see. From a regular file a user can get to no directory.
The trial `users-syncfs-of-a-file-reopened-with-no-copy` is expected to fail.

Making the mapped file its own bell [was tried, and taken back](L126-held-mount-turns-read-only.md#an-attempt-that-was-taken-back).
