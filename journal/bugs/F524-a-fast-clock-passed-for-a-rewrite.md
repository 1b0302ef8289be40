# F524: a fast clock's older version replaced the last copy of a later one

**Found by** an independent test of backups. 0.2.0 kept no lost files at all.

**How it showed.** A node whose date was ahead wrote a draft, and another node wrote the final version. After a restore to the draft, the backup replaced its copy of the final version, and exited with 0.

It did the same with right clocks, if a spoilt file had been put right by `cp -a`, or if a killed run had copied a version with an old date.

**Cause.** A file counted as written again if its times were later than the copy's. But those come from different clocks, and only a write after the loss should count, whose time isn't known.

**Options.** To refuse dates in the future only helps until they have passed. To keep every differing copy in its place would leave all the work since the last run without a backup.

**Fix.** After a possible loss a run keeps both. It backs up the original, and the former copy stays beside it as `.shoal-kept-NUMBER-NAME`.

**Wrong guess.** At first a file that an earlier run had kept was still replaced once its times changed. An independent test broke that in three ways: a second restore, an `rsync --inplace` back that was cut short, and a failure to make the second name (`second-restore-replaces-a-kept-copy`, `backup-takes-half-a-copy-in-place-for-a-rewrite`, `backup-replaces-a-copy-that-it-once-failed-to-keep`).

**After a repair alone,** with the last run's snapshot still there and nothing kept, a file dated after that run replaces its copy as before. Keeping both there failed every backup during the upgrade of a repaired volume (`upgrade-put-back-and-upgrade`). That leaves a [suspicion](U21-leads-in-the-latest-fixes.md).

**Tests.** `backup-takes-a-fast-clocks-file-for-a-rewrite`, `backup-replaces-a-good-copy-by-a-spoilt-one-after-a-restore` and `interrupted-backups-copy-is-replaced-after-a-restore`.

**Cost.** Each kept file that is rewritten, and each that was since the last run before the loss, takes its room twice, and is named, until `--repair`.

**A regression.** The fix also kept a second copy of a file that was rewritten after passing damage, and later runs exited with 1 (`backups-fail-after-passing-damage`). The list of exceptions now notes when only damage is suspected. No repair or restore has then put an older version in a file's place, so a rewrite replaces its copy.
Our first mend covered only a list of changes that fails. Listed damage is also taken for a repair that may be under way, so it counts as damage alone only on a volume that was never repaired. On others the second copy is still kept, until `--repair`.

**Mended in 0.4.0.** Both exemptions by date lost files (G1), and are gone. [The rule that replaced them](../decisions/130-one-rule-for-letting-go-of-a-copy.md) goes by inodes, and needs no note of whether a repair is under way. The test is `backup-after-passing-damage-on-a-repaired-volume`.
