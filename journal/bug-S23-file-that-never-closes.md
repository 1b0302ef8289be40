# S23: a user sent the node a file that never closes

**How it showed.** An attack on [S22's fix](bug-S22-socket-that-lingers.md). A user sent the rings' socket a descriptor of a file on its own FUSE server, which had dirty pages and never answered. A killed node then never ended, as in [S21](bug-S21-slow-memory.md).

**The cause.** The node had the last reference. Dropping that writes the pages back, and waits where no signal reaches, even on a thread that is exiting.

**The fix.** The listener has `SO_PASSRIGHTS` off from before it has a name, so the sender is refused (`fuse/rings/mod.rs`).

**The test.** `file-that-never-closes`, seen to fail. `socket-that-lingers-on-older-linux` keeps S22's own fix under test.

**Cost.** None.

**What remains.** That option came with Linux 6.16. `file-that-never-closes-on-older-linux` hides it with a filter, and is expected to fail. No fix was tried for such kernels.
Leaving the last close to the peeker wouldn't cover connections that are still queued as the node dies. The node would have to connect to the program instead, with a socket that is shut for reading.

By reading alone, `user_allow_other` gives another way. A node or warden that must borrow a way into its mount follows the paths in other processes' tables of mounts (`fuse/entrance.rs`), and one may cross that user's FUSE mount. Without the option the kernel refuses root there.
