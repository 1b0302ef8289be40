# L80: a direct read was lost silently if its page was written back meanwhile

**How it showed.** An independent check of the fix of [L35](L35-a-second-read-of-the-source.md) found it. While a direct read into a mapping waited for its source, another process read, synced or closed the mapped file.
Then that was mapped again, or read by another node. All 4,096 bytes were lost, and `msync` returned 0. Before that fix it had failed.

**Cause.** The node learnt of a loss from the write-back that comes before a dirty page is dropped. An ordinary write-back had made the pinned page clean, so the drop sent none.

**Fix.** The node notes the bytes that are written back during a read into them (`Cleaned` in `fuse/fillers.rs`). It looks at their pages every 10 ms until the read has ended, and at each sync of the file.
If one has left the mapping, or the kernel asks for it again, the next `msync` or `fsync` through each handle fails.

**Test.** The trial `direct-read-into-a-cleaned-page`. Four of its six cases failed before.

At first `syncfs` didn't report this loss, nor did anything once the file was unmapped or closed: see [L111](L111-loss-forgotten-at-a-close.md).

**Cost.** Those looks. A sync can fail needlessly if the kernel drops such a page between the end of the read and the next look.
