# F522: half a `cp -a` back replaced the backup's only whole copy

**Found by** an independent test of backups, by reading. 0.2.0 kept no lost files at all.

**How it showed.** A restore took a file, and the backup kept it. The advised `cp -a` back was cut short. The next run replaced the kept copy by that part, and exited with 0. A run during the `cp` would do the same.

**Cause.** A file with a fresh `mtime` counted as written again, and `cp` sets the old time and the tags last.

**Fix.** A file doesn't count as written again while the kept copy has all its data, unless it is whole and has all the tags.

**Test.** `backup-takes-half-a-copy-back-for-a-rewrite`.

**Cost.** If a user really empties or shortens a lost file, it stays kept and named until it is written, or until `--repair`.
