# L60: long attributes on a full volume stopped merging, and then deleting

**How it showed.** An independent tester of the core found it. Small files came and went on a full volume of 128 MiB, and a few had an attribute of 64 KiB. Merges began to fail with "the volume is full".
Deletions then used up the reserve, and every `rm` gave `ENOSPC`, even after a restart.

**The cause.** The budget counts bytes, but an item must be written in one place. Each merge of a long one took a long extent, and the extents that merges freed were cut up for data. In the end none was left, and the oldest run held up all the others.

**The fix.** Nothing that is merged needs more than a sector. An attribute is kept in pieces of 2 KiB (`format/pieces.rs`), and a longer target of a symbolic link is such an attribute. So they can now also be set where all free space is in single sectors.

**What else was considered.** Keeping long extents owed for each long item. Every rewriting of its leaf needs one again, so it would have to be owed for ever.

**Tests.** The trial `long-attributes-on-a-full-volume`, which fails without the fix. For the pieces, the trial `long-acl-and-link`, and `fragments::long_attributes_and_links_are_kept_in_single_sectors` in the simulation.

**What is left.** Values that an earlier build wrote stay whole until they are set again, and can still stop merges so. A volume that the trial had left stuck under the earlier build was still stuck under this one. Once a disk was added, it was merged and emptied. The same goes, from reading, for an `inline_data_bytes` and an `inline_xattr_bytes` that together pass 3 KiB.

**The cost.** Format 9. A value of 64 KiB is 32 items, and reading it takes one more round trip.
