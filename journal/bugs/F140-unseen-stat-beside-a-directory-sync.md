# F140: an unseen `stat` gives `ESTALE` beside a directory's sync

**Found by** an independent test of the mount. 0.2.0 has it too.

**How it showed.** Outside the mount's PID namespace, `stat` of a file that another node had renamed gave `ESTALE`, while a program kept listing and syncing its directory.

**Cause.** A file isn't given under a new name until its old directory's lock has been seen in other hands. The `stat` held that lock shared, a sync queued for it, and our own look queued behind the sync.
So the first try was refused, as it is beside any change of that directory. But a change's request shows us the lock, which lets the second try pass. A sync's request wasn't counted.

**Fix.** It now is: the kernel holds a directory's lock throughout its `fsync` (`fuse/requests/table.rs`). That costs nothing.

**A wrong guess.** We thought that the sync itself outlasted our patience, and meant to wait for it. But it can't begin before the `stat` has its answer.

**Test.** `unseen-stat-beside-a-directory-sync`.
