# U21: suspicions that nobody has followed up (open)

**Found by** independent tests of 0.3.0's fixes. None has a trial, and those marked *read* were never run.

| Area | Suspicion |
|---|---|
| Gateways | SMB gave one `ENOENT` for an existing file as its gateway died. An NFS client waited 94 s for a contended lock |
| Backup, *read* | If a repair brings back an older version that a fast clock dated after the last run, it may replace the later one's copy. A directory that is swapped into a destination at a path that the last run named may lose its files |
