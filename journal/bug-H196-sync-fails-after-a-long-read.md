# H196: a sync failed after a long direct read into a mapping, though nothing was lost

**How it showed.** An independent tester of the fix of [L194](bug-L194-long-read-into-holes.md) found it. A lone program filled a new mapping by one direct read of over 2 MiB, called `ftruncate` or `mmap`, and synced. That gave `EIO` in 40 tries of 40. Every byte was in the file.

**Cause.** That fix wrote the file back every 2 MiB of the read. Pages that are cleaned during a read are watched, every 10 ms, until it has ended. The second call had the kernel drop them before the next look, and the node couldn't tell that they had outlasted the read.

**Fix.** Two rules, in `fuse/fillers.rs`.

- The write-back is made only once the node is within 4 MiB of its bound on mapped holes. That is a 64th of the free space, and at least 8 MiB.
- A truncation first looks at the watched pages, and waits until the kernel has had time to make them dirty again (`settle`).

**It is open** for an `mmap` within about 10 ms of a read that came so near the bound. Holes of other mapped files count towards that. The kernel sends no request before that drop. Passing over the missing pages would hide the loss of a read that was still under way.
Undoing the fix of L194 would be worse: that bug lost pages, and needed no second call.

**Test.** The trials `call-after-a-direct-read` and `truncation-after-a-long-direct-read`, seen to fail. `mmap-after-a-long-direct-read` is expected to fail.

**Cost.** A truncation waits up to 100 ms after a read whose pages were written back during it.
