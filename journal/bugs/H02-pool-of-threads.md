# H2: many threads deadlocked a mount, with no fault

**How it showed.** A thousand readers of a growing file hung along with its writer. A thousand threads that stored to one mapping ended their mount.

**Cause.** Each `open` started a look of its own, and each new fault another drop of the file's pages. Those sleep in the kernel, and filled the pool of 512 threads. The call that would have freed them queued behind them.

**Fix.** A node's pool has no bound. So that it needs few threads all the same, callers share one look and one drop for each file (`fuse/staggered.rs`). Strictly one at a time won't do, since the next may be meant to go round what the last is stuck at. So it starts after a millisecond for each that is unfinished.

**Test.** The trials `many-readers-of-a-log` and `many-threads-one-mapping`.

**Cost.** An `open` of a file that others on its node are opening can wait some milliseconds more.
