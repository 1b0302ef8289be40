# L3: under a merge backlog every leader panicked

**How it showed.** With merging held, scattered renames made the state pass 256 MiB at a fifth of the soft limit. The leader panicked as it wrote a checkpoint, and so did each successor.

**The cause.** The checkpoint's index had to fit one block. No limit counted the runs' ranges of keys, which are most of such a state.

**The fix.** An index that is too long is itself cut into blocks and indexed, to any depth. The encoded size of the unmerged runs is a backlog limit, `backlog_state_bytes` (128 MiB), which also hurries merging.

Other things that had to fit one piece: a merge's record, which one scattered run could outgrow, is now bounded by the number of leaves ([L6](L06-merge-does-less.md)); a checkpoint area grows by as many records as it takes; and the state that a standby is sent, to answer searches or grant locks, may be longer than other messages.

**Tests.** The trial `long-backlog-checkpoint`; and `checkpoints::an_index_that_outgrows_its_block_has_another_above_it` and `backlog::the_size_of_the_state_stops_writers` in the simulation.

By hand, the volume on which format 7's leaders had crashed was opened with its state of 276 MiB kept unmerged. Standbys took that state in, answered searches and granted locks, through two failovers, and it checked clean.

**The cost.** Format 8: one more byte in an index of an index. An index of one level is as in format 7.
