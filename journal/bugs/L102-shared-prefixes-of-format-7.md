# L102: a volume that format 7 filled with tags that share prefixes couldn't be emptied

**How it showed.** An independent tester of full volumes had format 7 fill 64 MiB with about 6,400 files of eight 1 KiB tags, with no hold and no fault. Sixteen neighbouring files shared the first 1,020 bytes of each value.
After the upgrade, 17 to 146 files could be deleted in random order. Then `unlink` gave `ENOSPC`, even after a restart. Nothing waited to be merged, and the index was one file.

**The cause,** from a log of the leader's budget. A slice of a compaction was charged each tag's whole length, though a shared prefix is stored once. So the first purge cut 6 segments into 521, of 12 KB each.
Their positions can't be shortened, since neighbours share 1,020 bytes. The state grew from 17 KB to 1.3 MB, and the checkpoints took, or were owed, all that deleting had.

**The fixes.**
- A slice's limit on space counts a shared prefix as 64 bytes at most (`compact_slice_within` in `tags/compact.rs`). Its limit on time, `compact_slice_entries`, still counts whole tags.
- If deleting has nothing left and the index is in far too many segments, it is written again, even if it is one file (`would_shrink_state` in `server/compact/purge.rs`). That frees a volume that is stuck already.
- Pages were split to single sectors whenever large extents were few, which loses their compression. They now use holes of up to 32 KiB while there are plenty (`longest_fragment` in `server/space/pool.rs`). This rule wasn't measured by itself.
- The last rules of [L73](L73-held-backlog-of-format-7.md), so that a purge wastes less.

All 6,352 files were then deleted in each of three orders, by one thread or eight, in 35 to 75 s. So were those of a volume that the build before had left stuck.

**Tests.** The trial `shared-prefixes-of-format-7` fails without the first fix. `index-in-tiny-segments` starts from the stuck volume, for the second.

**What is left** is [L222](L222-tiny-slices.md).
