# W331: `df` went on showing an emptied volume as full, while other changes kept coming

**How it showed.** A user reported it, and an independent tester of the operator's tools found how to repeat it. A volume of 64 MiB was filled with small files, and they were deleted. One other file was touched and synced once a second. For all of 90 s, `df` showed 420 of 52,224 KiB free. Without the touching all was back in 5 s.
Nothing was lost, and a write that lacked space hurried the freeing and succeeded. But the alert *ShoalVolumeFull* stayed, and any job that asked `df` first was stuck.

**Cause.** Deletions wait in a shard's middle level. `should_drain` in `server/merge/schedule.rs` moved them on only once the shard had had no run to merge for `merge_delay`, and each commit brings one.

**Fix.** The wait is bounded. Once a middle level has held more deletions than additions for `merge_delay`, it is drained, rest or no rest. As before, that is only if its leaves are more than a sixteenth of the free space.
Such a job goes before runs that are waiting, but never twice in a row, so the runs get at least every other job. The rule stands aside while the shard's jobs are halved after a failure, so a drain that fails isn't repeated at the runs' expense.

**Cost.** During a long deletion from a nearly full volume, runs can wait for one more job, and a leaf can be rewritten more often. No format or protocol changes.

**Not covered.** A level with as many additions as deletions, or with only items that have shrunk, still waits for rest or for the usual rule of cost.

**Test.** The trial `df-after-emptying`. Without the fix, 5,552 of 8,004 KiB were back after 20 s. With it, all was back in 2 to 3 s, three times of three.
