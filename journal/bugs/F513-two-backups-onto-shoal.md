# F513: two backups ran at once onto a Shoal volume

**How it showed.** An independent test of backups found it. A second machine's run didn't exit with 75.

**Cause.** The lock was on a directory, and so held only within a node.

**Fix.** A file in the staging directory is locked too.

**Tests.** `two-backups-at-once-onto-shoal`.

**The other half:** a released file's holes were filled, since its replica has them as zeros and `SEEK_HOLE` finds none. The backup now leaves out sectors of zeros in any file with fewer blocks than its size, as staging does (`backup-fills-a-released-files-holes`).

**Cost.** None.
