# F513: two backups ran at once onto a Shoal volume

**How it showed.** An independent test of backups found it. A second machine's run didn't exit with 75.

**Cause.** The lock was on a directory, and so held only within a node.

**Fix.** A file in the staging directory is locked too.

**Tests.** `two-backups-at-once-onto-shoal`. The other half of this bug, that a released file's holes are filled, has `backup-fills-a-released-files-holes`.

**Cost.** None.
