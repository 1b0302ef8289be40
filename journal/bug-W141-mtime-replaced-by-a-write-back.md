# W141: an mtime that was set after the last store to a mapping became the present time

**How it showed.** An independent tester of the clients found it. A program filled a mapping and set the file's times, as `shutil.copystat` does. The next `fsync`, `close` or look from another node undid that.

**Cause.** The node hears of a store only at its write-back, and moves the mtime then. The kernel writes nothing back before it sets times.

**Fix.** Before it sets a given mtime, the mount drops the file's pages if they may be dirty, which writes them back (`fuse/mounted/attrs.rs`). It waits for direct reads into them, as `syncfs` does.

Sparing the next write-back of each page instead would hide a store that came after the time was set, and a backup would miss it.

Setting the present time drops nothing: the write-back only makes that later, as it would without the call. Nor does setting a size and a time in one request, which only the kernel's own servers do, since nothing is written back during a truncation.

**Test.** The trial `mtime-set-after-store`, seen to fail.

**Cost.** Such a call takes as long as the write-back, and the mapping then faults its pages in again. It is one more drop that an asynchronous direct read can be lost to ([L13](bug-L13-read-into-mapping.md)).
