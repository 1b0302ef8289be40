# F504: a backup onto FUSE wasn't on the disk

**How it showed.** A review of the code found it. Files were empty after a loss of power that followed exit 0.

**Cause.** `syncfs` doesn't reach most FUSE daemons.

**Fix.** There, each file and directory is synced as it is finished.

**Tests.** `backup-onto-fuse-is-not-on-disk`.

**Cost.** One `fsync` for each file on such a destination, another Shoal volume included.
