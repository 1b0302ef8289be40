# L194: one long direct read into a sparse mapping lost pages

**How it showed.** An independent tester of the fix of [L13](L13-read-into-mapping.md) found it. A lone program filled a new mapping by one direct read of 64 MiB from ext4. Its sync failed in 12 runs of 12, and in 5 pages were lost.

**Cause.** The read reached the bound on mapped holes, which asks for a drop. That waits for a lease at most, and the read took longer, since it gets its pages one at a time.

**Fix.** The bound on holes leaves the file out until the read has ended ([L199](L199-long-read-into-touched-holes.md)). A first fix wrote the file back every 2 MiB of the read, which caused [L197](L197-write-back-exposes-a-long-read.md) and [H196](H196-sync-fails-after-a-long-read.md).

A write-back can clean a page that is still being read into, and a worker of the kernel's makes that dirty again only after the read. So a sync that follows such a read waits 100 ms for the worker, and has the file written back once more.

**What is left,** by reading, as part of L13. A read that outlasts a lease still fails its sync if something else wants the pages dropped: another node, or the bound on all pages.
`syncfs` doesn't wait for the worker, and a sync misses one that takes more than 100 ms.

**Test.** The trial `long-direct-read-into-holes`, seen to fail. The wait for the worker has no test of its own: no loss was seen without it.

**Cost.** That wait.
