# F614: a removal and a compaction waited without a reason

**How it showed.** It was found by the check of clients' requests, and an independent test of restores. A removal stalled beside an idle `changes --follow`. `shoal compact` hung on a volume that an upgrade had left read-only.

**Cause.** The follower's temporary snapshot held space on the disk, and the status named only listed snapshots. A read-only volume doesn't compact.

**Fix.** The removal says which commands it waits for. `compact` is refused, and names `add-disk`.

**Test.** The trials `removal-beside-a-follower` and `compact-hangs-on-a-read-only-volume`.

**Cost.** None. The removal still waits until the follower moves on or ends.
