# F525: without its snapshot, a backup removed what it should have kept

**Found by** an independent test of backups. 0.2.0 refused such a destination.

**How it showed.** Somebody moved a directory into the destination, and the backup's snapshot was deleted. The next run removed that directory, and exited with 0. It did the same to its own `.shoal-kept-…`.

**Cause.** With no snapshot the survey goes by `ctime`, and it passed over directories. But a rename changes only the directory's own. And what a run moves to the top bears that run's time.

**Options.** To call such a directory a stranger's would stop the backup of all beneath it whenever a stray file had once been there. To keep it only if the volume lacks its name would miss one that was swapped in.

**Fix.** Files beneath a directory that something else has changed are kept as lost ones are, so new versions are still backed up. Every run but a repair keeps `.shoal-kept-…` in the top by its name, and the run that makes one exits with 1.

**Tests.** `backup-removes-a-directory-that-was-moved-in` and `backup-removes-what-it-set-aside-to-keep`. At first the volume's own files of such names were kept too, once deleted (`backup-keeps-a-deleted-file-for-its-name`).

A directory also stays closed while such files, or unread ones, are kept in it. An independent test found that missing (`backup-opens-a-directory-with-doubted-files`, `backup-opens-a-directory-with-an-unread-one`).

**Cost.** In that case the files that users deleted or rewrote beneath the directory are kept and named too.
