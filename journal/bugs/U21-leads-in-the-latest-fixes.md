# U21: suspicions that nobody has followed up (open)

**Found by** independent tests of 0.3.0's fixes. None has a trial, and those marked *read* were never run.

| Area | Suspicion |
|---|---|
| Gateways | SMB gave one `ENOENT` for an existing file as its gateway died. An NFS client waited 94 s for a contended lock |
| Backup, *read* | A directory that is swapped into a destination at a path that the last run named may lose its files |
| Stopped nodes, *read* | A leader that dies within a heartbeat of closing an appender may leave a stopped follower with an old end ([F325](F325-holes-in-the-fixes-of-silent-nodes.md)) |
| Disks | `remove-disk` timed out once in each of two records, after a failover. A server that starts while reads fail says that its header is damaged |
| Gateways | By SMB, SQLite says "database is locked" with one process, on ext4 too |
| Ceph, *read* | A rollback whose objects finish out of order may pass for whole |
