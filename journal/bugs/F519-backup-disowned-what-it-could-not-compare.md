# F519: a backup disowned a file whose original it once failed to read

**Found by** an independent test of backups. 0.2.0 didn't have it.

**How it showed.** The bucket refused reads while a run compared a file with the last snapshot. The copy was noted as a stranger's, and no later run brought it up to date.

**Cause.** The survey took any error for a difference.

**Fix.** Such a path is noted as unfinished, so the run compares it with the new snapshot. Only its `ctime` can make it a stranger's, as when there is no snapshot.

**Test.** `backup-disowns-what-it-cant-compare`.

The same mistake on the destination's side was [F521](F521-backup-disowned-a-directory-it-could-not-list.md).
