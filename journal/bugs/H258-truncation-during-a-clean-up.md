# H258: truncating a tiny file can give `ENOSPC` on a full volume

**How it shows.** An independent attack on the fix of L220 found it. While tagged files were deleted from a full volume, 13 to 32% of the truncations of empty or tiny files gave `ENOSPC`. None did before that fix.

**Cause.** Such a call frees no sector, and moving the `ctime` makes the inode a few bytes longer. So it needs room to add, and the deletions have used that until compaction catches up.

**Rejected.** Asking for room only if the size grows would let those few bytes come from the reserve again, once for each file. That is L220, which leaves a volume unable to delete, so its fix stays. Inodes whose times have a fixed length would mend both, and need a new format.

**Fix.** A call that lengthens only the times may take from deleting's share, while that has more than an eighth of the reserve left. It is a few bytes, once for a file, so on the smallest volume that lasts for over 100,000 files, by estimate. After that the volume is truly full, and deleting still works. Keeping those bytes free for every inode was rejected, since it would cost some 28 bytes a file.

**Test.** The trials `truncation-during-a-clean-up` and `emptying-an-empty-file-when-full`, which needs no race.
