# L60: long attributes on a full volume stopped merging, and then deleting

**How it showed.** An independent tester of the core found it. Small files came and went on a full volume of 128 MiB, and a few had an attribute of 64 KiB. Merges began to fail with "the volume is full".
Deletions then used up the reserve, and every `rm` gave `ENOSPC`, even after a restart.

**The cause.** The budget counts bytes, but an item must be written in one place. Each merge of a long one took a long extent, and the extents that merges freed were cut up for data. In the end none was left, and the oldest run held up all the others.

**The fix.** Nothing that is merged needs more than a sector. An attribute is kept in pieces of 2 KiB (`format/pieces.rs`), and a longer target of a symbolic link is such an attribute. So they can now also be set where all free space is in single sectors.

**What else was considered.** Keeping long extents owed for each long item. Every rewriting of its leaf needs one again, so it would have to be owed for ever.

**Tests.** The trial `long-attributes-on-a-full-volume`, which fails without the fix. For the pieces, the trial `long-acl-and-link`, and `fragments::long_attributes_and_links_are_kept_in_single_sectors` in the simulation.

**Values that an earlier build wrote** stay whole until they are set again, so the pieces alone freed no volume that was stuck already. Two rules in `server/space/pool.rs` do.
A merge's page that is longer than a sector may have the reserve's last large extents. And once those are under a quarter of the reserve, pages that can be split take single sectors, and leave the longer holes to those that can't.
Two volumes that the trial had left stuck were then merged, filled four times more, and emptied. One is kept for the trial `whole-attributes-of-an-earlier-build`, which fails without these rules.

**Long inodes.** With `inline_data_bytes=4096` an inode needs two sectors together. 6,400 were accepted under a hold, on a volume whose free space was mostly single sectors, and could never be merged. Deleting then slowed to five files a second.
Now, once the free tree has no large extent left, log space for long items is granted only while the long holes are twice what waits to be merged, and half the reserve besides (`spare_for_long_items` in `server/space/grants.rs`). The trial `long-inodes-on-a-full-volume` fails without that.

**What is left.** The other rules keep no account of long extents. So, from reading, whole values could still outlast them all; adding a disk then helps, as it did on one of those volumes before the rules. So could long inodes, where the two `inline_` settings together pass 3 KiB: nothing counts the long holes in the free tree, so a backlog may be too large by the time that the rule applies, and a node may use an earlier grant for them.
The whole cure is a block that can lie in several extents, which needs a new format. It wasn't built.
The trial `whole-attributes-under-churn` tries for it: it has 211 whole values rewritten again and again on the full volume. It has never shown the bug, even in 80 rounds, and nor did inodes of 8 KiB in a like run. It is listed as one that may fail.

**The cost.** Format 9. A value of 64 KiB is 32 items, and reading it takes one more round trip. On a full volume with few large extents left, pages are smaller, and so take a little more room.
