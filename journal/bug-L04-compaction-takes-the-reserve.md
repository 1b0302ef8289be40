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

**Volumes that the older build left stuck.** Those from `fill-with-tagged-files` and `compact-on-full-volume` opened, emptied and filled again. That from `delete-on-volume-full-of-tags` opened and checked clean,
but could neither merge nor delete. The way out that is left is `shoal add-disk`, which we haven't tried there.

**The cost.** Up to a 512th of the volume for each sorted file is kept from files. Volumes under 32 GiB compact in smaller slices. An index at rest is looked at each heartbeat.

An independent check emptied a volume full of tags while its store was paused over and over, and again while leaders were killed. All was deleted. It found [a file that can't be](bug-L29-failed-unlink-keeps-the-reserve.md).
