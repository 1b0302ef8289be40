# S22: a user stopped all rings with a socket that lingers

**How it showed.** A user asked for a ring that it would be refused, and sent along a TCP socket with unsent data and `SO_LINGER`. For an hour nobody got a ring, and every program under `shoal run` waited 5 s for one.

**The cause.** Closing the refused connection closed that socket for the last time, on the one thread that accepts connections. [S21's peeker](S21-slow-memory.md) at first had a listener too, and there it hung reads.

**The fix.** The accepting thread leaves each connection to a thread that exits with it, and for such a thread no socket lingers (`fuse/apart.rs`). `SO_PASSRIGHTS` would do, but only since Linux 6.16.
A ring's own thread can still be held up so, which takes one of that user's rings. The peeker has no address any more.

**The test.** `socket-that-lingers`, seen to fail in both ways.

**Cost.** A thread is started for each connection.

An independent check sent another kind of descriptor, for which an exiting thread does wait: [S23](S23-file-that-never-closes.md).
