# S23: a user sent the node a file that never closes

**How it showed.** An attack on [S22's fix](S22-socket-that-lingers.md). A user sent the rings' socket a descriptor of a file on its own FUSE server, which had dirty pages and never answered. A killed node then never ended, as in [S21](S21-slow-memory.md).

**The cause.** The node had the last reference. Dropping that writes the pages back, and waits where no signal reaches, even on a thread that is exiting.

**The fix.** The listener has `SO_PASSRIGHTS` off from before it has a name, so the sender is refused (`fuse/rings/mod.rs`).

**The test.** `file-that-never-closes`, seen to fail. `socket-that-lingers-on-older-linux` keeps S22's own fix under test.

**Cost.** None.

**Before Linux 6.16** there is no such option. There the peeker listens in the node's place, since nobody waits for that to end (`fuse/rings/door.rs`). It gives the node a connection of its own for each program,
and passes on only the ring's file and the two hang-ups. So the node never has a stranger's socket, even in a queue, and programs see no difference.
`file-that-never-closes-on-older-linux` hides the option with a filter, and was seen to fail. The cost is a thread in the peeker while a ring is handed over.

**A way across a user's server.** A node or warden that must borrow a way into its mount follows the paths in other processes' tables of mounts, and one may cross a user's FUSE mount.
That was thought to take `user_allow_other`. An independent check found that an overlay on such a mount will do, which asks the server with its own maker's rights, and left a killed node stuck so: the trial `way-across-a-users-server`, seen to fail. Root makes those mounts there.
Such a path is now followed a step at a time, and only a file system on a block device is asked anything (`fuse/entrance.rs`). On any other the step must be in the kernel's cache, as the way to a mount usually is.
The cost: a mount that can be reached only through another FUSE or network file system may not be found.

`socket-that-lingers` stops whoever listens, so that its user wins the race. It now stops the peeker where that does.
