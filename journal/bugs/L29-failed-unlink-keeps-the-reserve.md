# L29: a failed unlink of a file with megabytes of tags kept other nodes from deleting

**How it showed.** A volume of 128 MiB was full, and one file had 4,760 tags of 1 KiB. `rm` of it gave `ENOSPC` after ten seconds. Then `rm` of a plain file gave `ENOSPC` too, on another node.

**The causes.** An unlink took all the tags out of the index in one commit, which needed more than deleting's share of a small reserve.
And a node kept whatever it was granted of the reserve until it unmounted. That needs no failure: a couple of hundred nodes that each deleted one file used it up too.

**The fix.**
- A file with more than 32 tags outside its inode keeps them in the index when it loses its last name. The same transaction gives it one more, with an empty key, which hides it. They then go 32 at a time, as the file is destroyed, and the mark goes last (`node/fs/xattrs.rs`).
  So the unlink is still atomic, across a crash too.
- A search that reads inodes sees that the file has no name. Any other reads the marks, which sort first, so a segment's bounds say whether it has any (`node/search/snapshot.rs`).
- A node gives back what it has of the reserve once it has wanted none for four heartbeats (`node/space/lent.rs`).

**What else was considered.** Removing the tags before the name would let a search, or a crash, show a file with half of them. Bounding a file's tags by the reserve would refuse what works today, and leave existing files undeletable.

**A hold, too.** Since L5, a long run of deletions on a full volume ended in `ENOSPC` while an operator held merging or compaction, though the documents had promised that deleting goes on.
Only that work gives the space back, so a hold now gives way for as long as deletions lack space, and two seconds more (`Allocator::holds_back`).

**Tests.** The trial `failed-unlink-keeps-the-reserve`, and `deleting::` in the simulation.

**The cost.** Format 9 and protocol 11. Until compaction has cancelled the marks, a search without paths takes a few more round trips. A deletion after a pause asks for the reserve again.

**An independent check** of the fix, with real processes, found no fault. It unlinked files, directories and a linked `O_TMPFILE` with 60 to 400 tags while another node had them open, retagged them, tried to link them again,
and killed the leader and the deleter as a full volume was emptied. No search or count showed such a file, and the volume checked clean. Searches that race the end of such files were right under 60 seeds, and are now a test in `deleting::`.
`shoal bench faults --fill` was clean for 190 s and 64 faults.
The simulation's unlink of a file with megabytes of tags had been left to the trial, which demanded less. The trial now also demands that no tag is counted, and that the file is freed.
