# U21: suspicions that nobody has followed up (open)

**Found by** independent tests of 0.3.0's fixes. None has a trial, and those marked *read* were never run.

| Area | Suspicion |
|---|---|
| F309 | Under servers of 0.2.0, a paused node with 2,000 dirty pages still loses its mount |
| Mounts | A user's remount dropped the group and the ACL of its mount point |
| Gateways | SMB gave one `ENOENT` for an existing file as its gateway died. An NFS client waited 94 s for a contended lock |
