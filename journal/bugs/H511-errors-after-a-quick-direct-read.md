# H511: after a quick direct read into a mapping, other programs' reads and syncs can fail (open)

**How it showed.** An independent check of the promises found it, in the profile `direct` with seed 842088. A program filled a mapping by a direct read, unmapped and closed the file, and synced the mount. Another's `pread` then gave `EIO`, and so did the file's next `fsync`. The bytes were kept, in all five cases.

**Cause.** Not traced, and no fix has been tried: it was found too late. As in [L325](L325-close-just-after-a-direct-read.md), a worker may make the pages dirty again after the last `close`, when the kernel has no handle to write them back through. The kernel's log had warnings of such write-backs.
It hasn't been tried on a build without the fixes of L324 and L325.

**Test.** The trial `errors-beside-quick-direct-reads` is expected to fail. In each of six runs, about 4% of its reads and a quarter of its syncs failed.
