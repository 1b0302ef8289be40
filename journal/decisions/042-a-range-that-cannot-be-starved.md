# A range that can't be starved

## The problem

A search whose block has been reused takes a new snapshot, and goes on after the last inode that it gave. For an exact tag that loses nothing. But a range or
a prefix lies in order of value, so it gives no inode until it has all been read, and a restart loses the whole pass.

Compaction moves through a file in the same order, and frees what it has passed. So a reader that is slower is overtaken, every time. A slow search for a
prefix over 3 GB of values, with compactions one after another, ended in the retry error after 16 restarts and no result. Retrying would have done the same.

## The options

Only the last was built. The others fail on paper.

- **Rest longer, or pin the snapshot.** Any rest is too short for some reader, and a pin lets a paused one fill the volume.
- **Go on with the pass from the same value, in the new snapshot.** That costs nothing, and is how `shoal tags` lists values. But a file that is retagged
  meanwhile, from a value ahead of the reader to one behind it, is never seen, though it matched throughout. Under `not` it would be a false hit.
- **Try the files.** A search could already test a filter on inodes, for a range beside a rare tag. That goes in inode order, so it always gets on,
  and it judges each file as it was at one moment.

## What we chose (`30d74c1`)

After two restarts without progress, the search tries the next 8,192 files and then asks the index again. Each further time it tries twice as many.
So a mishap costs little, three billion files need at most 19 such turns, and once compaction is over the search is fast again within one turn.
The first restart still asks for the same blocks, since that is how damage is told from reuse.

| A prefix that all values have, slowed, under unending compaction | Before | After |
|---|---|---|
| 3 GB before, and 1 GB after | The retry error | Exact in 42 s, after 8 turns |
| 50 GB, no rest | | Exact in 360 s, after 11 turns |
| 50 GB, default settings | | Exact in 475 s, after 11 turns |

We had expected the default rest of 5 s to spare the search. It made no difference: a pass takes minutes.

## What it costs

Trying reads every inode, however few match, unless exact tags narrow them down. It went at 25,000 to 34,000 files a second here, on a crowded machine,
stopped half of the time, with 4 KiB of tags to each file. On the full archive that is far slower than a pass, and only better than never.

## At 50 GB

The commands of [compaction.md](../measurements/compaction.md#a-slow-scan-of-a-large-sorted-file) with `--files 12100000`, once, on a build between `886aa32` and `72d32ed`, with the store in memory and 32 crowded cores. The file held 60 million entries in 50.4 GB.
Two compactions of it took 305 s, in leaders of 212 and 153 MiB. During each scan there were three more and part of a fourth, and another node wrote 40 GiB. The volume checked clean afterwards.

| Scan | Results | With no rest | With default settings |
|---|---|---|---|
| Every unique value, in order, as `shoal tags KEY` lists them | 48,400,000 | Exact; 462 s, 15 restarts | Exact; 419 s, 6 restarts |
| A search for a prefix that all those values have | 12,100,000 | Exact; 360 s, 23 restarts | Exact; 475 s, 22 restarts |
| One common tag, taken over a minute | 3,024,484 | Exact; 1 restart | Exact; 1 restart |
