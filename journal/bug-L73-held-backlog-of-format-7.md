# L73: a volume that format 7 filled with long tags, under a hold, can't be emptied (open)

**How it showed.** An independent tester of the operator's tools found it, beside [L71](bug-L71-no-space-for-any-merge.md). The older build filled 64 MiB with files of eight 1 KB tags, while merging and compaction were held. It couldn't delete then, and the new build deletes a few hundred files at most.

**The cause.** Format 7 kept no space for its backlog. Merging 25 MB of runs takes about 4.6 MB of the reserve for good. Compacting 27 MB of chunks takes more: each slice has its own root and padding, and puts two long keys into every checkpoint.
The compaction stops half way, and the checkpoints are then owed deleting's last share. A deleted file frees little until its removals meet its tags, which takes that compaction.

**What was tried,** on four such volumes.
- Slices of up to 2 MB for long keys, as far as half the spare space allows. That alone freed none.
- Letting a compaction take deleting's last share too. With the larger slices, two volumes were emptied and written to again. The other two stopped as before, and with that share gone. It also gives up the rule of [L4](bug-L04-compaction-takes-the-reserve.md) that no compaction can reach the last share, so it was not kept.

**Not tried:** dropping the index and building it again once files have been deleted, or keeping only a prefix of a segment's keys in the state.

**What to do.** [Add a disk](../docs/deploying.md#add-a-disk).

**The test.** The trial `held-backlog-of-format-7`, with a kept volume, is expected to fail.
