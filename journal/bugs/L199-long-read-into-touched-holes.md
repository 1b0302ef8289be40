# L199: a long direct read into a sparse mapping lost pages if some were there before

**How it showed.** An independent tester of the fix of [L194](L194-long-read-into-holes.md) found it. A lone program read one byte in each MiB of a sparse mapping, and then filled it by one direct read that outlasted a lease. In 4 runs of 4 the sync failed, and up to 159 pages were lost. That happened before the fix too.

**Cause,** by reading. That fix acts only at a fault on a multiple of 2 MiB. If those pages are there already, it never does, and the read reaches the bound on mapped holes.

Another independent tester found a second way: three such reads at once, each into a file of its own. Each looked only every 2 MiB, and together they passed the bound. The fix of H196 had made that worse.

**Fix.** The bound on holes leaves a file out while a direct read is under way into it (`spare_holes`, and `wait_until_filled` in `fuse/fillers.rs`). The bound is for programs that only load from holes, and these are about to be used.
When the bound asks for a file's pages and they are found pinned, the drop is given up, and its holes don't count until the pins have gone. So there is no time limit, and no other file's faults wait.
For the first lease the reader's next call is held back, as before, so that a series of short reads still has its pages dropped in between.

The write-backs of L194's fix are gone, and with them [L197](L197-write-back-exposes-a-long-read.md) and [H196](H196-sync-fails-after-a-long-read.md).

**What is left,** as part of [L13](L13-read-into-mapping.md). Another node, and the bound on all pages, still wait only for a lease.

**Test.** The trials `long-direct-read-into-touched-holes`, `long-direct-reads-at-once` and `long-direct-read-beside-other-holes`, each seen to fail.

**Cost.** Such a file can have more space set aside than the bound. If reads into pages that it already has never pause, so can holes that are only loaded from, up to the bound on all pages.
