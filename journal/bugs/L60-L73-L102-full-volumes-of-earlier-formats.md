# L60, L73, L102 and L222: full volumes that couldn't be emptied

**The problem.** Format 7 let a volume fill past the reserve that deleting needs. [L60](L60-long-attributes-stop-merging.md), [L73](L73-held-backlog-of-format-7.md) and
[L102](L102-shared-prefixes-of-format-7.md) each added rules to dig such a volume out, and each rule was followed by a volume that it didn't free. None of it was a proof.

**The rule now.** An old volume is changed only if it is in a state that today's budget could have led to. Otherwise it is read-only, with merging and compaction held, until a disk is added.
The test is that of deleting's own share: what is free must exceed what is owed by half the reserve. These are volumes of 64 MiB (96 for `long-attributes`), whose reserve is 8,192; all in KiB:

| Volume | Free and granted | Owed to checkpoints, merges, index | Left | |
|---|---|---|---|---|
| `7-held` | 8,476 | 0, 41,789, 25,988 | none | read-only |
| `7-unmerged` | 5,616 | 0, 22,434, 0 | none | read-only |
| `7-stuck`, `7-emptied`, `7-halfway`, `7-spent` | 1,788 to 4,428 | 2,252 to 41,724 in all | none | read-only |
| Format 7, filled with tags | 2,680 | 0, 697, 28,384 | none | read-only |
| `7-tiny-segments` | 5,016 | 4,284, 0, 20 | 712 | read-only |
| `7-prefixes` | 8,364 | 0, 37, 5,172 | 3,155 | read-only |
| `long-attributes` | 6,060 | 520, 1,425, 0 | 4,115 | read-only, for its long items |
| Format 7, filled with data | 8,300 | 0, 14, 1,008 | 7,278 | writable |
| Format 8, with data; with tags | 8,336; 9,304 | 723; 1,347 in all | 7,613; 7,957 | writable |
| Format 9, with data; with tags | 8,512; 8,688 | 588; 1,060 in all | 7,924; 7,628 | writable |

**Wrong guesses.** Demanding the whole reserve would have made every full volume of formats 8 and 9 read-only, since the last commits dip into it. Counting the whole of a large segment as owed
left `7-held` within a megabyte of staying read-only after a disk of 64 MiB. Such segments are cut as they are read, so at most one reserve is counted for that.

**Deleted:** the merge that takes all runs when it is stuck, the debt that was then excused, the rebuild of an index that is dead, the rewrite of one that is cut too finely, and the smaller reserve of deleting's last share.
The rules for long extents in `space/pool.rs` stay, since old runs hold long items until they are merged.

**Long inodes,** the rest of L60, came from raising the two `inline_` settings. Refusing those values would break configurations, so each now counts as 1 KiB at most. With a name, and an outline that repeats the ACL, an inode then fits a sector.
2 KiB of contents was the first choice, but by arithmetic comes to 4.8 KB with that outline. Who had raised them pays a sector for each file of 1 to 4 KiB. Old long inodes are cut with the attributes.

**L222** needed no old volume. The new trial `tiny-slices-on-a-full-volume` fills a new one, and the build before then stops deleting under slices of 300 entries.
Refusing small values was rejected, since many tests need them to make compactions long, and no one floor suits all tags. A volume that is short of space now ignores the setting,
so short slices can take only what files could have had. The setting also counts what a slice stores, and no longer what it reads.

**Tests.** The eight trials of those volumes, and two tests in `e2e/releases.rs`, now demand `EROFS` and the status line. They add 64 MiB, see that the upgrade changes nothing visible, and then do their former work.
`truncation-that-frees-nothing` used `7-held` only as a volume with a spent reserve, and now spends that of a new one.

**What is left.** A volume with room to spare is writable while its long items are cut. If it is filled before that ends, the cutting waits for room, and L60 is possible in theory until then.
