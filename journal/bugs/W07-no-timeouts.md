# W7: a name or attributes outlasted another node's change

**How it showed.** A thread that was starved just after a lookup took the answer in late. If its node had meanwhile been paused or
killed with its warden, the kernel went on answering from it after another node's change. A `stat` or `lseek` from the cache could also
race an append.

**Cause.** An answer gave the kernel a timeout, and the kernel starts that only when the caller next runs. Watching callers, and lending
them priority, narrowed the window and could not close it.

**Fix.** Every answer has a timeout of zero. The setting `kernel_cache_time` has gone, and so has all that guarded it: the promises of names and
attributes, their revocation, the list of answered threads, and the wait for a directory's names to settle. Only mapped pages and ACLs are still promised.

Two things had depended on those promises:

- Asking the kernel to forget unused files. That now goes by when each was last looked up (`node/locks/promises/handed.rs`).
- Knowing at an `open` whether the kernel surely has the file's size. It has, unless the file's lock was let go since the kernel got the file or was last made to look (`node/locks/sizes.rs`).

The simulation's model of a kernel's cached names and attributes went too, having nothing left to hold. The tests of leases now ask
directly that a paused node's lease be over before another node's write returns.

**Tests.** `late_timeout` in `limits.py`, and the five tests of `posix::timeouts`.

**Cost.** Each step of each path is now two requests. With the old setting at zero, run alternately on one machine, 240 mounts made 80,000 to 92,000
files a second against 113,000 to 120,000, and a repeated `stat` took 230 µs against 7. A paused node's mount answers nothing.
