# F521: a backup disowned a directory that it once failed to list

**Found by** an independent attempt to break the fix of [F519](F519-backup-disowned-what-it-could-not-compare.md). 0.2.0 didn't have it.

**How it showed.** One `getdents64` in the destination gave `EIO`. Every later run refused the changes beneath that directory as a stranger's.

**Cause.** The survey noted whatever it couldn't read as foreign, and nothing takes that back.

**Wrong guess.** We meant to note it as unfinished. But all beneath an unfinished path may be replaced or removed, and the survey's note outranks the list. One failed listing would then have deleted a stranger's file, or the last copy of a lost one.

**Fix.** A new reason, *unread*. The run leaves such a path alone and names it, and the next run looks again, even with `--quick`. That look goes by the time of the last one that succeeded there, and by the runs since, which the list keeps. If the volume may have lost files meanwhile, the path counts as lost instead.

**Tests.** `backup-disowns-a-directory-that-it-once-cant-read`, `backup-removes-a-strangers-file-that-it-once-cant-list` and `backup-forgets-a-loss-where-it-once-cant-list`.

## Two holes in F520's fixes

The same attempt found these by reading. Both trials failed before their fixes.

| Trial | Cause | Fix |
|---|---|---|
| `killed-backup-disowns-a-linked-file` | A run prolonged its interval only after it had removed what was set aside. If it was killed between, a linked file's new `ctime` passed for a stranger's | It first saves an interval with no end, which the next run closes |
| `backup-of-a-copy-stops-during-an-upgrade` | A mount of 0.2.0 can't say whether a snapshot is its copy's own, so the backup was refused | The command joins as a node, and looks itself. That happens once for each such destination |
