# F524: a fast clock's older version replaced the last copy of a later one

**Found by** an independent test of backups. 0.2.0 kept no lost files at all.

**How it showed.** A node whose date was ahead wrote a draft, and another node wrote the final version. After a restore to the draft, the backup replaced its copy of the final version, and exited with 0.

It did the same with right clocks, if a spoilt file had been put right by `cp -a`, or if a killed run had copied a version with an old date.

**Cause.** A file counted as written again if its times were later than the copy's. But those come from different clocks, and only a write after the loss should count, whose time isn't known.

**Options.** To refuse dates in the future only helps until they have passed. To keep every differing copy in its place would leave all the work since the last run without a backup.

**Fix.** The first run after a possible loss keeps both. It backs up the original, and the former copy stays beside it as `.shoal-kept-NUMBER-NAME`. A file that an earlier run has kept is still replaced once it is written, since its times must then have changed on the volume.

**Tests.** `backup-takes-a-fast-clocks-file-for-a-rewrite`, `backup-replaces-a-good-copy-by-a-spoilt-one-after-a-restore` and `interrupted-backups-copy-is-replaced-after-a-restore`.

**Cost.** Each file that was rewritten between the last run and such a run takes its room twice, and is named, until `--repair`.
