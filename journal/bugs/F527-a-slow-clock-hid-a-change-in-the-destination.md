# F527: a slow clock hid a change in the destination

**Found by** an independent test of backups. 0.2.0 had it.

**How it showed.** The destination was a Shoal volume. A node of it whose date was behind overwrote a copy, and later runs said "equal".

**Cause.** The survey trusted any `ctime` from before the last run. On Shoal each node stamps by its own clock.

**Fix.** On a FUSE destination, and on one whose clock is behind the last run, the survey also compares each file's type, size, `mtime` and attributes with the snapshot's.

**Test.** `backup-onto-shoal-misses-a-slow-clocks-change`.

**Cost.** There a run looks at every original too, unless it has `--quick`.

**Limits.** A write by such a clock still passes if it keeps the size and its `mtime` is set back. As with [rot](U7-rotten-backups-and-returning-snapshots.md), only `--repair` would tell.

**Mended in 0.4.0** (`backup-onto-shoal-undoes-a-slow-clocks-change`). If the backup's snapshot is gone, only times can tell, so such a change passes for the backup's own file and is replaced. Such a run now doubts every file. The cost: on a FUSE destination whose snapshot is gone, all that users have deleted or rewritten since the last run is kept and named, though nobody may have touched the destination. A change that keeps size and `mtime` is found when its file is [read back](../decisions/131-backups-are-read-back-in-turn.md).
