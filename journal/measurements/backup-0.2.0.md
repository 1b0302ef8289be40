# Backup, in release 0.2.0

One run of `bench/changes.py`, on a directory of a volume of 100 million files, with a development build, and the whole cluster on three shared cores:

| | `shoal backup` | With `--quick --jobs 1` | `rsync -aHAX` of the live files |
|---|---|---|---|
| 50,000 small tagged files, and one of 1 GiB | 11 s | 24 s | 89 s |
| Again, with no change | 0.5 s | 0.2 s | 47 s |
| After touching 1,000, and moving a directory and the large file | 0.4 s | 0.3 s | 51 s |
