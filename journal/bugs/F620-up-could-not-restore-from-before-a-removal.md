# F620: `shoal up` couldn't restore a backup from before a disk's removal

**How it showed.** An independent test of the operator's tools found it. `up --claim restore` said that a disk was missing.

**Cause.** `cluster.toml` lists the removed disks, and isn't restored with the rest. So that store never started.

**Fix.** For a restore or a copy, `up` starts the store of every disk that is there. Once the volume is open it stops those that the volume has removed.

**Test.** The trial `up-cant-restore-from-before-a-removal`.
