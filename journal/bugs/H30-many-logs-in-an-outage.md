# H30: an outage stalled a node that had many logs open

**How it showed.** A program had 2,000 files open for reading and appending, and the leader was paused for 4 s. The node started 3,900 threads, used 30 s of processor time, and stood still for 14 s. That is long enough to be fenced.

**Cause.** The first fix of [H14](H14-append-after-outage.md). It started two threads for each such file, from the thread that renews the lease. And each of them went through all the program's descriptors to find its own.

**Fix** (`fuse/appenders.rs`). One other thread goes through a program's descriptors once. At first it held back appends to only 256 files, and the others could get `EINTR` again.
Now that is the warden's work, with one small thread for each file, so the node starts none.

**Test.** The trial `many-logs-in-an-outage`, which failed without the fix. It counts the warden's threads and processor time too, since the work has moved there.

**Cost.** None besides.
