# F519: a backup disowned a file whose original it once failed to read

**Found by** an independent test of backups. 0.2.0 didn't have it.

**How it showed.** The bucket refused reads while a run compared a file with the last snapshot. The copy was noted as a stranger's, and no later run brought it up to date.

**Cause.** The survey took any error for a difference.

**Fix.** Such a path is noted as unfinished, so the run compares it with the new snapshot. Only its `ctime` can make it a stranger's, as when there is no snapshot.

**Test.** `backup-disowns-what-it-cant-compare`.

## F521, which is open

An independent attempt to break that fix found the same mistake on the destination's side: the survey notes a directory that it can't list as a stranger's. 0.2.0 doesn't. No fix has been tried.
It also read two holes in [F520](F520-more-holes-in-keeping-lost-files.md)'s fixes. A run that is killed while it removes what was set aside hasn't prolonged its interval. And a mount of 0.2.0 can't say whether a snapshot is its copy's own.
