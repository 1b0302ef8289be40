# W141: an mtime that was set after the last store to a mapping became the present time

**How it showed.** An independent tester of the clients found it. A program filled a mapping and set the file's times, as `shutil.copystat` does. The next `fsync`, `close` or look from another node undid that.

**Cause.** The node hears of a store only at its write-back, and moves the mtime then. The kernel writes nothing back before it sets times.

**Fix.** Before it sets a given mtime, the mount has the file's pages written back if they may be dirty (`fuse/mounted/attrs.rs`). At first it did so by dropping them, which lost direct reads ([L190](L190-read-lost-to-a-set-mtime.md)). It now uses a handle of its own.

Sparing the next write-back of each page instead would hide a store that came after the time was set, and a backup would miss it.

Setting the present time drops nothing: the write-back only makes that later, as it would without the call. Nor does setting a size and a time in one request, which only the kernel's own servers do, since nothing is written back during a truncation.

**Second fix.** The node can't open the file on a user's mount if that user may not read it, or the way to it is locked for a second, and if it has a write lease ([H192](H192-own-handle-breaks-a-lease.md)).
It then borrows a descriptor from the caller or from a process that has mapped the file, by `pidfd_getfd`. That takes no right to the file, and breaks no lease.

**What is left.** Nothing is written back if there is none to borrow: if only a mapping keeps the file open, or the node may not trace the program, as under Yama without root.
A drop would do there, but a wrong mtime is better than a lost read. By reading, a kernel before 6.16 doesn't wait for the node to take a write-back in, which may then still come after the time is set.

**Test.** The trial `mtime-set-after-store`, seen to fail, and `users-mtime-set-after-store`. `users-mtime-of-an-unreadable-file` and `mtime-under-a-lease` fail without the second fix. `mtime-under-a-mappings-lease` is expected to fail.

**Cost.** Such a call takes as long as the write-back.

**A borrowed descriptor and errors,** by reading. Waiting for the write-back through it uses up the kernel's report to that descriptor. But the call that sets the time then fails, and so does each handle's next sync (`Fillers::write_back_in_place`).
Closing the copy can take the kernel's report to the program's `close`, as any other `close` of the file can. It takes none from a sync.
