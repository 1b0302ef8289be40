# W141: an mtime that was set after the last store to a mapping became the present time

**How it showed.** An independent tester of the clients found it. A program filled a mapping and set the file's times, as `shutil.copystat` does. The next `fsync`, `close` or look from another node undid that.

**Cause.** The node hears of a store only at its write-back, and moves the mtime then. The kernel writes nothing back before it sets times.

**Fix.** Before it sets a given mtime, the mount has the file's pages written back if they may be dirty (`fuse/mounted/attrs.rs`). At first it did so by dropping them, which lost direct reads ([L190](bug-L190-read-lost-to-a-set-mtime.md)). It now uses a handle of its own.

Sparing the next write-back of each page instead would hide a store that came after the time was set, and a backup would miss it.

Setting the present time drops nothing: the write-back only makes that later, as it would without the call. Nor does setting a size and a time in one request, which only the kernel's own servers do, since nothing is written back during a truncation.

**What is left.** Nothing is written back if the node can't open the file: on a user's mount if that user may not read it, or the way to it is locked for a second, and if it has a write lease ([H192](bug-H192-own-handle-breaks-a-lease.md)).
A drop would do there, but a wrong mtime is better than a lost read. By reading, a kernel before 6.16 doesn't wait for the node to take a write-back in, which may then still come after the time is set.

**Test.** The trial `mtime-set-after-store`, seen to fail, and `users-mtime-set-after-store`. `users-mtime-of-an-unreadable-file` is expected to fail.

**Cost.** Such a call takes as long as the write-back.
