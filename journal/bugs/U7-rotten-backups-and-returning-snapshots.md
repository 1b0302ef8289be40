# U7: a rotten backup is called equal, and a deleted snapshot returns

A review of the code suspected three things.

| Case | Outcome | Cause | A fix |
|---|---|---|---|
| A bit flips on the destination's disk | The next run says "is equal" (`backup-onto-a-rotten-disk`). `--repair` mends the file | It looks only at `ctime` | Read the destination, or claim only what was checked |
| A scheduled snapshot is deleted, and the leader is killed | Its name is back, with a later file (`deleted-scheduled-snapshot-returns`) | By inference, a new leader knows only that this period has none | Record the last period in the volume |
| A copy of a destination is backed up to | It deletes the first destination's snapshot. The next run there was right all the same, by `diff -r` | Both have one id | None is needed: it costs one full comparison |

**The snapshot is mended** with nothing new on the disk. Ids are given in order, so a new leader can see whether any snapshot that may be of this period has been deleted. It then names its own by the present time. Skipping the period instead would lose a snapshot whenever only a temporary one had gone. The cost is a name that isn't on the period's start. An independent test found that the present time can still be in the deleted one's second. That was F422: such a leader now lets that second pass first (`scheduled-name-returns-within-a-second`).

**The rot stayed until 0.4.0,** which [reads a share back in each run](../decisions/131-backups-are-read-back-in-turn.md). The reasons were these. It changes no time, size or attribute, so only reading every byte shows it. That is `--repair`, and a plain run is promised to take a `stat` for each file. Reading a share of the files in each run would pass the trial, which has one file, and still call a large destination equal. So it wasn't built.

Nor is reading everything a safe default. The destination holds no checksums, so each run would also read every original, and fetch all released files from the bucket. A daily run on a large archive would then take longer than a day, and leave new files without a backup.
