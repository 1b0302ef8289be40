# F154: syncs failed on a node that had no descriptors left

**Found by** an independent test of the fix for [F150](F150-sync-of-another-file.md).

**How it showed.** With a hard limit of 512 descriptors and 500 mapped files, about 80% of the `fsync`s of another file gave `EIO`. Nothing was lost.
With 1,024 descriptors and 32 syncing threads none failed, but two runs of four took 150 s to end.

**Cause.** Each sync made its own pass over all mapped files, 64 at a time, and each of those took a thread and a descriptor. So eight syncs could hold 512, however many the node had stowed.
We first blamed the number of mapped files, and meant to keep descriptors in reserve. It was the number of syncs.

**Fix.** One pass runs at a time, and serves all the syncs that asked before it began (`fuse/pages/passes.rs`). The runs with 32 threads then took 23 and 26 s on a crowded machine, and ended at once.

**Test.** `syncs-beside-many-mappings`, in which 16 of 64 syncs failed before.

**Cost.** A sync may wait for the pass that is under way, and then for its own.
