# H196: a sync failed after a long direct read into a mapping, though nothing was lost

**How it showed.** An independent tester of the fix of [L194](L194-long-read-into-holes.md) found it. A lone program filled a new mapping by one direct read of over 2 MiB, called `ftruncate` or `mmap`, and synced. That gave `EIO` in 40 tries of 40. Every byte was in the file.

**Cause.** That fix wrote the file back every 2 MiB of the read. Pages that are cleaned during a read are watched, every 10 ms, until it has ended. The second call had the kernel drop them before the next look, and the node couldn't tell that they had outlasted the read.

**Fix.** The node no longer writes the file back during a read ([L199](L199-long-read-into-touched-holes.md)).
And a truncation first looks at the watched pages, and waits until the kernel has had time to make them dirty again (`settle` in `fuse/fillers.rs`).

The kernel's own write-back can have the same effect on an `mmap`: see [H200](H200-sync-fails-after-a-flushed-read.md).

**Test.** The trials `call-after-a-direct-read`, `truncation-after-a-long-direct-read` and `mmap-after-a-long-direct-read`, seen to fail.

**Cost.** A truncation waits up to 100 ms after a read whose pages were written back during it.
