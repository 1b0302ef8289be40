# S21: a user left root's node unable to end

**How it showed.** A trial of slow callers. A user mapped a file of its own FUSE server over a path that it was looking up, and the server never answered. Threads of the node then waited where no signal reaches.
The node went on serving, but `shoal down` hung, and a killed node kept its descriptors and memory, so it couldn't be restarted.

**The cause.** The node reads its callers' memory: paths, lists of buffers and `iocb`s. It also stores into their mappings (L13). Such an access faults on the node's own thread, and a request that a FUSE server has read is waited for even by a thread that has been killed.

**The fix.** Another process makes every such access (`fuse/peeker.rs`). It holds nothing, so it can stay stuck. Looking at `pagemap` first wouldn't do, since the mapping can change in between, and no call reads another process without faulting.

**The test.** `caller-with-slow-memory`, seen to fail.

**Cost.** One more small process for each mount, and a round trip to it for each access. If none can be started, the node makes the access itself.

**What else was tried,** by hand, as an ordinary user in a chroot, and did no harm. Calls were left stuck on such memory with a directory's lock in hand (`getdents`), with a file's (`write`), and with the lock on the caller's own mappings.
Meanwhile another node changed, moved and truncated those files, the leader was killed, and the node was fenced. `userfaultfd` is weaker than that, since a fault there can be killed.
A program that was frozen in its control group for 5 s at a time, amid truncations, appends, mapped stores and calls by ring, held nobody up.
A process that hangs in `execve`, closing a file, held up no look at `/proc` on Linux 7.3.

**An independent check** brought the bug back in two ways. A node that was started with `SIGCHLD` ignored took the failure of its `wait` for a failure to start a peeker.
And each stuck access kept a descriptor of the node's, so a user with enough threads took them all. Now each user has a bound, and waits for a turn. `many-callers-with-slow-memory` was seen to fail in both ways.
Each stuck call still keeps a thread of the node's. The files that the peeker borrows for L13 aren't counted.

The peeker ended with its node after `kill -9`, `umount` and `shoal down`, also when the node was a namespace's first process. It had no inherited descriptor or directory, held no pipe open, and was started again after the binary had been replaced.
The systemd unit and the Python package were only read.
