# F520: more holes in keeping lost files

An independent test of backups found these. Those with a star weren't in 0.2.0. Each trial failed before its fix.

| Trial | Cause | Fix |
|---|---|---|
| `running-copy-empties-a-lost-originals-backup`, `backup-misses-a-restore-after-a-fast-clock` | A leader passed for the last run's if it had led for longer than the wall clock said that run was ago. A copy's leader may have, and a clock may be wrong | Each leader draws a number, which the status gives and the marker keeps |
| `backup-by-an-old-mount-misses-a-repair` | A mount or leader of 0.2.0 counts no repairs, which was taken for none | With no count, any repair may be new, and any missing snapshot is a restore |
| `drill-by-an-old-mount-changes-the-true-backup` | Nor does it name a copy | The command then asks the first disk |
| `backup-takes-a-salvaged-file-for-a-rewrite` | A repair dated a file without an inode today, so it passed for a later version | It is dated 1970 |
| `backup-disowns-a-linked-file`\* | What was set aside was removed after the run had noted its end. That moved the `ctime` of a file with another name | The attempt's interval is prolonged over the removal |
| `backups-stick-on-a-damaged-hard-link` | One search gave all linked files' names, and failed as a whole. Each later run first tried to finish that one | Such a file is named like any other, and a run that meets damage is given up |
| `interrupted-move-loses-what-a-restore-took` | Only the tree was searched for lost files. A directory that an interrupted run was moving waited outside it, and was removed | When files may be lost, all that waits or was set aside goes to a closed `.shoal-kept-…` |

**Wrong guess.** We took a field's default for a fact. A default of an older release must mean "unknown" wherever a deletion depends on it.

**Cost.** Until the mount and the leader are upgraded, backups of a volume that has been repaired compare everything, and keep deleted files. So does a run through such a mount whose snapshot is gone.
