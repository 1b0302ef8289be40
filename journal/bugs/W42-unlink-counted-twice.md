# W42: `link` gave `ENOENT` for a file that had a name throughout

**How it showed.** An independent check of the promises found it. On one mount, with no fault, programs gave a file further names and removed them. One link in seventy failed.

**Cause.** The kernel takes one off a file's count of links when the caller of `unlink`, or of a `rename` over it, next runs. Another thread's lookup or `stat` could bring the new count in before that. At zero, the kernel refuses a `link` without asking.

**Fix.** Once a name has been removed, answers about that file wait until the caller has run (`fuse/unlinkers.rs`). For a caller that isn't in `/proc`, the mount takes the file's lock instead. If that is in use, it has the kernel disregard the answer.
Holding back only a count of one was tried first, and 15 links in 2,443 still failed: the errors of several unlinks add up.

**Test.** The trial `link-beside-unlinks`, seen to fail for both calls and both kinds of caller.

**Cost.** After one of a file's several names is removed, the next look at it by another thread reads `/proc` once. It waits while the remover gets no processor, or its change is being committed.
