# F154: syncs fail on a node that has no descriptors left (open)

**Found by** an independent test of the fix for [F150](F150-sync-of-another-file.md).

**How it showed.** With a hard limit of 512 descriptors and 500 mapped files, about 80% of the `fsync`s of another file gave `EIO`, in two runs of two. Nothing was lost. With 1,024 none failed.

**Cause, by reading.** Every sync now reaches each mapped file's twin, and fails if it has no descriptor for that.

**Fix.** None has been tried. The node could keep some descriptors for syncs.

**Tests.** None yet.
