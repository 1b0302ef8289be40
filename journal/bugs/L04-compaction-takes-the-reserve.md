# L4: a full volume couldn't delete once a compaction had run

**How it showed.** On a volume full of files with long tags of their own, `rm` gave `ENOSPC`, even after a restart.

**The cause.** A compaction frees a segment only when it has read all of it, and on a small volume a segment was the whole file. It might dig deeper into the reserve than deleting could, and stuck there half way.
Besides, deleting a tagged file frees nothing by itself: its removal is an entry as large as the tag. Only a purge gives space back, and that waited for the index to be at rest.

**The fix.**
- A segment is at most about a 512th of the volume.
- The largest segment of each sorted file is *owed* (`server/space/budget.rs`). That is enough for all compactions at once, and nothing that a node does can take it.
- A compaction begins only if there is space to finish it. That of chunks takes fewer.
- When space is short, deleted tags are purged at once, and deletions wait for that.
- Grants for deleting shrink to 32 KiB, so that a hundred nodes can each keep one on the smallest volume.
- Deleting has a last share, below anything that compaction can reach, for when no work is left that could make room.

**Tests.** The trials `fill-with-tagged-files`, `compact-on-full-volume` and `delete-on-volume-full-of-tags`, and `filling::` in the simulation.

**Volumes that the older build left stuck** still have its segments, each as large as a whole file, and a compaction half way through them. The rules above didn't free those: of the volumes that the six trials of L2, L3 and L4 left, three couldn't be emptied.
So a compaction that lacks space now *cuts* its inputs (`server/compact/cuts.rs`). It writes new pages above the first leaf that still counts, and frees the leaves before it. That takes a few pages, which may come from deep in the reserve, and gives back all that was held twice.
Since a compaction can thus do with 64 KiB for each input, only that much is needed for one to begin, and deleting leaves only that much. Files still leave the whole, so cuts are rare.
The same holds for the one large segment that a rebuilt index has.

All six volumes now open, are emptied with their large files going last, are filled again, and check clean. The test is `releases::a_volume_that_format_7_left_stuck_is_emptied_and_filled_again`, with a kept volume, and `model::` in `tags` cuts deep trees.

**A search for more ways in** found only [L29's](L29-failed-unlink-keeps-the-reserve.md). `filling::` now also fills with files of thousands of tags, large attributes and links, and deletes under a hold, with a damaged or rebuilt index, and with a damaged free tree.
Once, with real processes, three nodes filled 6 GiB with 341,000 long tags. They emptied it under holds and a failover, and it was filled again and checked clean.

**The cost.** Up to a 512th of the volume for each sorted file is kept from files. Volumes under 32 GiB compact in smaller slices. An index at rest is looked at each heartbeat. Cuts are a new record, in format 9.

An independent check emptied a volume full of tags while its store was paused over and over, and again while leaders were killed. All was deleted. It found [a file that can't be](L29-failed-unlink-keeps-the-reserve.md).

Another tried the cuts. With a cut forced before every slice, it deleted from the kept volume four times while the server was killed 338 times. None of 267 searches missed a file, and the volume checked clean.
It also read the change to `filling::`, whose 24 former seeds draw the same stories and demand the same. The refilling of the kept volume failed now and then, which was [H60](H60-no-space-after-deleting.md).
