# Parity for pages, in place of twins

## The problem

One bad page of 291 bytes in a middle level blocked its whole shard, the root directory included. The same goes for a shard's root, for any inner page, and for the leaf that has a directory's inode or name. Issue 38 asked that one bad sector cost only the files whose items it held, and suggested a twin of each such page.

## The options

Only the last was built. The others' costs are reckoned, not measured.

| Option | Cost | Why not |
|---|---|---|
| A twin at another address | A second address in each pointer, a second extent to free, and twice the bytes | Every merge rewrites its middle level whole, so that would double the hottest writes of an aged volume |
| Parity counted in the block's length | No change to pointers | Every cold read of an inner page would fetch 4 KiB more |
| Parity on every leaf | A sector on two or three, for all metadata | The files of a plain leaf are the ones that the issue lets go |
| Parity on runs | Runs are packed, so each page would need padding too, and a node must have its log space set aside beforehand | A run lives for seconds, and its ranges cover only inodes that it changed, and names between those that it changed |
| **One XOR sector after the page, flagged by a spare bit of the pointer's length** | A sector for each such page, in the same write | |

For a page of one sector, which nearly every inner page is, parity is a twin. `Ptr::extent` includes it, so freeing, snapshots and the checker's accounts needed no change. A reader fetches it only after a mismatch, tries each sector in turn, and lets the pointer's checksum decide.

A bad sector is rewritten in place by the shard's own merge job. Only that job can free the page, so the write can't land on reused space.

## What it costs the main job

Commits write exactly what they did, so a sync has the same bytes, writes and round trips. `shoal bench ingest --via library --nodes 8 --rate 13000 --secs 15` on one build, with `page_parity` off and on in turn, on three cores of a busy machine. These are counts, not times:

| For a file | Off | On |
|---|---|---|
| Bytes written to the disk | 582, 568, 559 | 587, 551, 584 |
| Of those, by merges | 168, 163, 160 | 171, 161, 174 |
| Writes, in thousandths | 23.5, 21.4, 19.9 | 24.3, 17.2, 22.6 |
| Bytes of metadata afterwards (last two runs) | 156, 154 | 155, 163 |

So it is about 5 bytes a file, which is 1% of all that is written, and less than runs differ by. That fits a sector for each directory of 1,000 files, and one for each inner page. Reads varied far more, from 36,000 to 320,000 a run, and were higher with parity in two pairs of three. No cause was found, and they follow the number of commits, which is to say how starved the run was.

## What it costs elsewhere

- Where directories are small, nearly every leaf has one, and metadata grows by a sector a leaf. That wasn't measured.
- The parity lies next to its page, so damage to two neighbouring sectors beats it. A distant twin would survive that.
- The budget keeps no space for it. So it is left out while space is short, after a failed job, and where no free extent is long enough. Older pages get it only when they are next rewritten.
- The tests of damage that flip one bit now turn it off, or spoil the parity too. They still hold for older volumes, and for two bad sectors.
