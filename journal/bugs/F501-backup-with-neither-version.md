# F501: an interrupted backup had neither version of a file

**How it showed.** An independent test of backups found it. 307 of 400 files that `rsync` had replaced were gone after a kill.

**Cause.** A file that is replaced by a rename is listed as deleted and created, and all deletions came first.

**Fix.** A deleted file stays until another is renamed over it, or until all copies are on the disk. A successor is synced before its rename. If copies lacked room, they are tried again after the deletions.

**Tests.** `interrupted-backup-has-neither-version`, `deletions_make_room_on_a_full_destination`.

**Cost.** One `fsync` for each replaced file, and one more `syncfs` in a run that deletes.
