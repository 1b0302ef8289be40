# H200: a sync fails after a direct read that the kernel wrote back, and an `mmap`

**How it showed.** A test of the fix of [H196](H196-sync-fails-after-a-long-read.md), by its author, with a read of 20 MiB. A lone program filled a mapping, mapped the file again, and synced. That gave `EIO`, and nothing was lost. It did so before that fix too.

**Cause.** A mount keeps 16 MiB of dirty pages at most, so the kernel writes some back during such a read. They are watched every 10 ms ([L80](L80-a-cleaned-page-goes-unheard.md)). The `mmap` drops them before the next look, and sends no request first.

**It is open.** Passing over the missing pages would hide the loss of a read that was still under way.

**Test.** The trial `mmap-after-a-read-that-was-flushed`, which is expected to fail.
