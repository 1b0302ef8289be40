# F516: a backup still dropped some of what a restore had taken

An independent test of the operator's tools found seven cases. Each trial failed every time before its fix.

| Trial | Cause | Fix |
|---|---|---|
| `backup-replaces-what-a-restore-took` | A later `mtime` was taken for a later version. But `mv` and `rsync -a` bring in files with earlier dates, so the restored version looked later than the lost one | A version counts as later only if its `ctime` is after the last run too |
| `backup-drops-a-directorys-lost-tags` | Only files were kept. A directory simply took its original's attributes | An empty directory in it keeps the former ones |
| `put-back-backup-forgets-a-failed-file` | 0.2.0 read the new marker, and saved it without its list of exceptions | While there are exceptions, the marker has a form that 0.2.0 refuses |
| `backup-misses-a-restore-with-no-claim`, `backup-removes-what-the-last-releases-repair-took` | A missing snapshot counted as a restore only beside a new claim. But a whole directory of `shoal up` comes back with none, and 0.2.0 counted no repairs | The count of claims is no longer asked. A missing snapshot and a new leader are enough |
| `copied-directory-empties-the-true-backup` | A copy of such a directory has its original's identity | The marker has the directory's path. Another is refused while the first exists |
| `killed-backup-disowns-its-files` | A killed attempt's last seconds were in none of the marker's intervals | An unfinished run's interval lasts until the next attempt |

**Options that lost.** Leaving a directory's attributes as they were could leave it more open than its original. A marker that made 0.2.0 compare everything would have let it remove the kept files.

**Cost.** After 0.2.0 is put back, such a destination needs the new command. After a backup's snapshot has been deleted and the leader has changed, files that users deleted are kept until `--repair`.
