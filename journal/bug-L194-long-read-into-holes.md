# L194: one long direct read into a sparse mapping lost pages

**How it showed.** An independent tester of the fix of [L13](bug-L13-read-into-mapping.md) found it. A lone program filled a new mapping by one direct read of 64 MiB from ext4. Its sync failed in 12 runs of 12, and in 5 pages were lost.

**Cause.** The read reached the bound on mapped holes, which asks for a drop. That waits for a lease at most, and the read took longer, since it gets its pages one at a time.

**Fix.** Each time that such a read has passed 2 MiB, its next page waits while the file is written back in place (`fill_holes_behind` in `fuse/fillers.rs`). That fills the holes, so the bound isn't reached. Since [H196](bug-H196-sync-fails-after-a-long-read.md) that is done only when the bound is near.

A write-back can clean a page that is still being read into, and a worker of the kernel's makes that dirty again only after the read. So a sync that follows such a read waits 100 ms for the worker, and has the file written back once more.

Waiting longer for the drop was ruled out by reasoning: other files' faults wait behind the bound meanwhile.

**What is left,** by reading, as part of L13. A read that outlasts a lease still fails its sync if something else wants the pages dropped: another node, other files' holes, or the bound on all pages.
So it does if the node can't open the file ([L193](bug-L193-read-into-an-unreadable-file.md)). `syncfs` doesn't wait for the worker, and a sync misses one that takes more than 100 ms.

**Test.** The trial `long-direct-read-into-holes`, seen to fail. The wait for the worker has no test of its own: no loss was seen without it.

**Cost.** Those write-backs, and that wait.
