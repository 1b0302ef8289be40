# A long answer stays on one thread

## The problem
`shoal bench search` on 100 million files gave 16 to 21 million inodes a second and 50,000 to 60,000 paths, against aims of 50 million and one million.
Reading the code and `perf` showed why. Each batch of paths waited out its dozen round trips before the next began. Each hit's whole inode was
decoded and kept. A tag's entries were sorted and summed even when they all came from one list.

## What changed (`9265a4f`)
- Batches grow to 32,768 hits, and are resolved in parts of 2,048, four at a time, so that one is worked on while the others wait.
- For root, only the head of an inode is decoded: its type, links, parent and name.
- Entries that are in order, with no removals, are the answer as they are. `and` gallops on both sides.
- Through a mount the search runs one answer ahead of the `ioctl`s, and its paths travel as one string.

Before and after, without link-time optimisation, on the same volume. The last two pairs were run alternately, on 16 cores shared with far more work than they could do.

| | Before | After |
|---|---|---|
| Paths a second | 61,000; 47,000; 35,000 | 323,000; 142,000; 176,000 |
| Inodes a second, in millions | 16; 14; 5 | 43; 12; 14 |
| Two huge tags with no file in common, ms | 395; 334; 294 | 234; 560; 679 |

Only the gain in paths is clear of the noise. The last row got *worse* under load, and that is meant. Until its first hit a search ran on the thread that
renews the node's lease and answers recalls, at real-time priority, however long that took. Now it leaves that thread after 2,048 steps and waits its turn like other work.

The release build gives 57 to 63 million inodes a second, and 405,000 to 540,000 paths.

## Why not a million paths
A path costs 1.7 µs of the node's CPU, and no part of it stands out: LZ4 and copying take about a fifth, since a leaf is unpacked whole for the sake of
its names, and hashing, allocation and checksums a few per cent each. The parts of a batch are independent, so two or three threads would reach the aim. But a node has one thread
for long work, because a machine may hold a thousand nodes, and that thread also writes its commits. For the same reason only four parts are under way at once: all sixteen
could have held up a sync for the whole of a batch. Several searches, on several nodes, do run side by side.

## Searches a second
A search for 100 scattered paths costs 2.4 ms in its node, 0.95 ms in the store and 0.47 ms in the server. Eight nodes and sixteen both reached 2,400 a second
with the ten or so cores that they could get. Only the server's share doesn't spread over more machines, and at 5,000 a second it would be 2.4 cores.

## The main job
Test builds of `6426a00` and `c87aabd`, four runs of each in turn: `shoal bench ingest --nodes 8 --secs 15 --rate 8000`. Searches are no slower. Sync p99 is too noisy here to say.

| | Search p50, ms | Search p99 | Sync p99 | The scan, thousands of hits a second |
|---|---|---|---|---|
| Before | 5.5, 6.2, 6.4, 7.1 | 12, 14, 17, 15 | 11, 14, 19, 37 | 137, 95, 70, 56 |
| After | 4.8, 5.5, 6.8, 6.7 | 11, 10, 16, 15 | 20, 11, 24, 30 | 193, 182, 94, 81 |
