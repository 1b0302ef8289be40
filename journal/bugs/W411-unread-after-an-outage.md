# W411: on a user's mount, `FIONREAD` stayed wrong after an outage

**How it showed.** An independent tester of the clients found it, by comparing random calls with those on a local disk while the server was paused now and then.
Seconds after the node had its lease again, `FIONREAD` still gave 0 for an open file with 100 bytes left. A `read` didn't put that right, and `fstat` did.

**Cause.** While there is no lease, the warden gives open files a size of 2⁶². Root's node puts the true sizes back afterwards (`restore_sizes` in `fuse/warden.rs`).
A user's can't open a file by its number, so it left that to the next call that asks for the size, and `FIONREAD` asks nobody. [K3](K-the-kernels-own.md) is only the time without a lease.

**Fix.** Every node now has the kernel look at each file that is still open for reading. Without root it goes through a private name, as it does after another node's truncation (`Node::restore_size`).

That way starts at the place where the mount was made. So it failed on a mount that was detached, moved or covered, or whose user may not search its top. The node now borrows a descriptor of the file, or else a directory, from any process, as root's does (`Target::open`).

**What is left** belongs to K3: every process that has a way may be undumpable. `FIONREAD` sends no request, a notice can only raise a size, and only an answer lowers it. An independent check failed to refute that.
A descriptor of the node's own would make `umount` give `EBUSY` just after a `close`. A false mode for the top directory would go into the inode by which all threads are judged.

**Tests.** The trials `users-unread-after-an-outage`, `users-unread-on-a-detached-mount` and `users-unread-below-a-closed-top` failed before.

**Cost.** After an outage a user's node makes a lookup and a look for each such file, one at a time. Its mount is busy meanwhile, as root's is.

An independent tester ran appends, stores to mappings, truncations and links on users' mounts through 66 outages, and saw no hang, lost store or misplaced append, though `FIONREAD` still stayed wrong when the user had no right to search the mount's top directory.
