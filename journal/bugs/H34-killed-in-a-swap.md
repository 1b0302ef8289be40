# H34: after the fix of L15, a killed program could keep a lock

**How it showed.** An attack on [that fix](L15-run-keeps-locks.md). A program under `shoal run` was killed just before the library's own close. Its `fcntl` lock on another file lasted for as long as its child had that open.

**The cause.** The ring named only the thread. So the node took the dying thread's first close, of whatever file, for the library's.

**The fix.** The ring names the inode too (`Swap::Closing`). A process with a lock on that one has another descriptor of it, whose close ends the lock.

**The test.** `run-killed-in-a-swap`, which passes before L15's fix, and was seen to fail after it.

**Cost.** None.
