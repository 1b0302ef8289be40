# F413: new snapshots gave `ESTALE`

Found by an independent test of backups.

**How it showed.** After 65,536 snapshots, a new one couldn't be read on a node that had once read the deleted one with the same 16 bits.

**Cause.** Inode numbers go to a new snapshot only once the kernel has forgotten the old one's. Nothing made it forget.

**Fix.** The mount looks the old name up itself, at which the kernel drops all beneath it, and waits for that. A file of the old one that is still open goes on keeping the numbers.

**Test.** The trial `new-snapshot-is-stale`.

**Cost.** None that was measured.
