# L71: a volume that format 7 filled couldn't delete after the upgrade

**How it showed.** An independent tester of the operator's tools found it. Two nodes of the older build filled 64 MiB with files that had large attributes. Under the new build every `rm` gave `ENOSPC`, and the log repeated that a shard can't be merged.

**The cause.** Format 7 kept no space for merging its runs. Those volumes had 8 to 13 MB of runs left, and the oldest alone took more to merge than was free. A run can't be freed in parts, so no smaller job helped.
Deleting had to leave all that was owed to merges, and waited for a merge that would never come.

**The fix.** A shard whose smallest job finds no space is *stuck* (`server/merge/schedule.rs`).
- Deleting then has its last share, and needn't leave what the stuck merges are owed (`Budget::unpayable`). It does leave what its own runs are owed, until the next merge has been tried.
- The shard also tries all its runs in one job. Later deletions cancel what the old runs add, so that job fits once enough is deleted. Deleting file data frees space at once, and lets the small job through.

**The test.** `releases::a_volume_that_format_7_left_with_no_space_for_any_merge_is_emptied_and_filled_again`, with a kept volume from which the build without the fix deletes nothing. Three more such volumes were emptied and written to again.

**What is left.** Files that are all metadata give no space back until enough of those in the runs are deleted. The same tester's volumes of long tags are [L73](L73-held-backlog-of-format-7.md).

**The cost.** A stuck shard reads its runs, up to `backlog_bytes`, once in each lease.
