# L73: a volume that format 7 filled with long tags, under a hold, couldn't be emptied

**How it showed.** An independent tester of the operator's tools found it, beside [L71](L71-no-space-for-any-merge.md). The older build filled 64 MiB with files of eight 1 KB tags, while merging and compaction were held. It couldn't delete then, and the new build deleted a few hundred files at most.

**The cause.** Format 7 kept no space for its backlog, and merging 25 MB of runs takes about 4.6 MB of the reserve for good. Then the index's own overhead took the rest.
Each segment put two whole tags into the state, and so ten into the checkpoints' areas. That is 10 KB for each slice, and for each commit that deletes one file. Each leaf put one more into the page above it.
A deleted file frees little until its removals meet its tags, which takes a compaction that had no space.

**What failed.** Slices of up to 2 MB freed none of four such volumes. Letting any compaction take deleting's last share too freed two, and left the others worse off.

**The fixes.**
- A segment's first and last position are cut to about 128 bytes, where that still tells it from its neighbours (`tags/bounds.rs`). A leaf's bound is tight only if that costs under 128 bytes. Shorter tags are stored as before.
  With that the tester's volume is emptied. Three tighter ones could delete every file too, but the index kept all the space.
- So an index is rebuilt from the inodes if it is nearly all dead, has no space for a purge, and the new one is sure to fit (`is_better_rebuilt` in `server/compact/purge.rs`).
- Compaction may have deleting's last share when deleting can't use it, because the checkpoints are owed it, and nothing is left to merge (`need_of_compacting` in `server/space/budget.rs`). A volume that an earlier build left half compacted then deletes again. That was not enough: see below.

**Tests.** The trials `emptied-backlog-of-format-7` and `stopped-compaction-of-format-7` fail without the second and the third fix. `cases::` in `tags` bounds the overhead, and searches between slices of long tags.

**One volume stopped for good.** An independent tester of full volumes had eight threads delete in random order from the volume of `stopped-compaction-of-format-7`. After 211 of 3,339 files every `unlink` gave `ENOSPC`.
Restarts didn't help, and `shoal check` found nothing.
While the stopped compaction holds tier 1's lane, each deleting commit leaves one more small file there: 53 in the end. Above tier 0, `due_jobs` took 24 files or none, and those didn't fit. Nor did a purge.
Deleting had spent its last share, and too much of the index was alive for a rebuild. It took three rules:
- Every lane cuts its job to the files that fit. With that alone, 37 more files went in 25 s, and no purge had the space to begin.
- Where compaction may have deleting's last share, it may have merging's too, which is idle then. The purge began, but lost those shares whenever it had freed a little. 94 files went in two minutes.
- A compaction that has begun has those shares as soon as its own is gone, if nothing is left to merge. All 3,128 files then went in 21 s.

The trial `spent-reserve-of-format-7` empties that volume, and fails without these rules.

**It was still slow, and could still stop.** Such a volume deleted 0.2 to 40 files a second. A log of the budget showed three causes, and a run in random order, with only the first mended, stopped for good after 403 files.
- Deleting waited two seconds after every compaction, even one of a single chunk. It now waits only if there is more to compact, or enough for a purge (`Allocator::budget`).
- **Compacting made the index larger,** by up to 15%. It took the smallest holes, 8 to 24 KiB at a time, and wasted the end of each. Once a quarter of the reserve is in use it now takes the longest (`Loan::for_slices`). The same compaction then leaves 24.8 MB, where it left 27.4.
- A compaction with too little of its own share waited until deleting had spent the last, on a hundred tiny chunks. Now any may borrow that share as soon as its own is all but gone. That is the rule that failed above, when compacting still took space for good.

The three kept volumes were then emptied in each of eight runs in random order, by one to eight threads, in 15 to 30 s. The trial `held-backlog-of-format-7` takes half the time, and is no longer listed.
That is no proof for every volume that format 7 could fill. [Adding a disk](../../docs/deploying.md#add-a-disk) frees any.

**The cost.** On a full volume, a deletion can wait while a compaction borrows its share. A search for a tag of over 128 bytes can read one more leaf in each sorted file. The format is the same: a segment's positions never had to be those of entries.
