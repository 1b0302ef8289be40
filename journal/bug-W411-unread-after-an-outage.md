# W411: on a user's mount, `FIONREAD` stayed wrong after an outage (open for a mount that has been detached)

**How it showed.** An independent tester of the clients found it, by comparing random calls with those on a local disk while the server was paused now and then.
Seconds after the node had its lease again, `FIONREAD` still gave 0 for an open file with 100 bytes left. A `read` didn't put that right, and `fstat` did.

**Cause.** While there is no lease, the warden gives open files a size of 2⁶². Root's node puts the true sizes back afterwards (`restore_sizes` in `fuse/warden.rs`).
A user's can't open a file by its number, so it left that to the next call that asks for the size, and `FIONREAD` asks nobody. [K3](bug-K-the-kernels-own.md) is only the time without a lease.

**Fix.** Every node now has the kernel look at each file that is still open for reading. Without root it goes through a private name, as it does after another node's truncation (`Node::restore_size`).

**What is left.** That way starts at the place where the mount was made. A user's mount that has been detached still waits for a call that asks for the size, and by reading so does one that was moved or covered.
The node could borrow a way from some process, as root's does. That hasn't been tried.

**Test.** The trial `users-unread-after-an-outage`. `users-unread-on-a-detached-mount` is expected to fail.

**Cost.** After an outage a user's node makes a lookup and a look for each such file, one at a time. Its mount is busy meanwhile, as root's is.

An independent tester ran appends, stores to mappings, truncations and links on users' mounts through 66 outages, and saw no hang, lost store or misplaced append, though `FIONREAD` still stayed wrong when the user had no right to search the mount's top directory.
