# Ten thousand nodes and a trillion files

## The question

Shoal has held 3.4 billion files, and has run 6,500 nodes, though not at once. What would break first at 40 times the nodes that it is
made for and 300 times the files? The costs here are measured, on the machines of [archive.md](../measurements/archive.md).
**Every figure for 10,000 nodes or a trillion files is extrapolated, and none of the designs is built.**

## What a node costs

Library nodes on 20 machines, each making ten files a second in its own directories and syncing once a second, under 50 searches a second.
Four stores of two cores, with their disks in memory; they also served a check of another volume. One run of 30 s at each size, and no wrong answer.

| Nodes | Leader's cores | It sends | Its memory | Most runs waiting | Sync p50, p99 | Search p50, p99 |
|---|---|---|---|---|---|---|
| 240 | 0.2 | 4 MB/s | 0.3 GiB | 750 | 5, 16 ms | 19, 59 ms |
| 1,000 | 0.5 | 10 MB/s | 0.3 GiB | 3,388 | 6, 42 ms | 25, 98 ms |
| 4,000 | 1.4 | 27 MB/s | 1.0 GiB | 17,051 | 16, 94 ms | 44, 228 ms |
| 6,500 | 2.3 | 48 MB/s | 2.0 GiB | 26,001 | 131, 985 ms | 295, 3,294 ms |

The last was meant to be 10,000. The nodes of seven machines couldn't join, because a store hung up on their handshakes. It had done the same when 4,000
started within seconds; spread over 40 s they all got in, and so did 1,000 at once. The likely cause is the lobby, which has room for 2,048 and then throws out the oldest.

## The costs

| For each | The leader's CPU | The leader sends | Kept | Taken from |
|---|---|---|---|---|
| Idle node, a second | 140 µs | 1 KB | | 6,600 idle nodes |
| Commit of ten files | 120 µs, and 90 to merge and compact | 6 KB | | 4,000 and 6,500 nodes, less their idling |
| Empty file: two items, 3⅓ tags | 0.4 µs, and 1.75 to merge and compact | 146 bytes | 54 bytes | The fill, near its end |
| Item, by itself | | | 24 bytes | The checker |
| Tag, for each tier | About 0.05 µs | 1.8 bytes | 1.8 bytes, once | The fill: 1.46 µs a file with four tiers, 1.75 with five or six |
| File of the main job | 8.5 µs, and 6.4 to merge and compact | 680 bytes | 370 bytes | The long run, in its 16th minute |

The tag's CPU is a rough difference. A file of the main job costs seven times an empty one. One in a hundred is retagged or deleted by another node, and one in twenty
is in a shared directory: the leader grants a lock for every 17 files, and rewrites a leaf for most changes.

## What breaks, in order

**1. Joining, at a few thousand nodes.** Seen. It matters most after a failover, when all reconnect together and no lock is granted until each has declared
its own or is fenced. We did not try that. At the best rate that we saw, 900 joins in a second, 10,000 would take 11 s, against a lease of 3.5.
Nodes could keep a connection to the standby, resume their TLS sessions with the stores, and try again at random times. Ranges that nobody has held since the
last checkpoint could be granted at once, if the checkpoint said which.

**2. The counts of runs and chunks, at 4,000 to 6,500.** Seen. Every node commits once a second however little it has. Runs wait 3 s, so 4,000 nodes reach the
soft limit of 12,000, and 10,000 would stand near the hard one. At 6,500 the chunks reached theirs, and searches were told to retry 2,452 times. Slowing writers
doesn't help, since a slowed node commits as often. The limits can be raised, but a search looks at every waiting chunk. The cure is for a small commit
to carry its items and tags *in its message*: the journal then makes them durable, and the leader keeps one run and one chunk for each batch of the journal, a few hundred a
second whatever the nodes. The leader's cores are not the limit: 10,000 nodes that commit every second come to 3.5 of them, and 70 MB/s.

**3. The one leader, as soon as those nodes have work.** At 240 nodes the main job already falls behind in merging at 300,000 files a second, and after 22 minutes at 200,000.
If each of 10,000 nodes did a tenth of what one of ours does, that is 1.4 million files a second: 21 cores and 950 MB/s through one process. A better
network would hide the bytes, but not this: each tier has one lane, and ours slowed the fill at 1.4 million files a second, with the leader's cores 40% idle.
At that rate a trillion files take eight days. So **split the work by key, and keep one order.** Commit numbers, the journal and fencing stay with the leader, at 120 µs a commit.
Locks, looks and merges go to other servers by range of inodes, each with its own subtree, and compaction goes by range of tags. Rounds are already cut into parts at any key, slices already
resume at any position, and the ledger already checks a result without trusting whoever made it. A commit that touches two ranges still has one number, so nothing needs two phases.

**4. The catalog, at a few hundred billion files.** A sorted file is a list of segments of 8 million entries: 1,200 now, and 400,000 then. At some 100 bytes each, by
the format and not by measurement, that is 40 MB, copied and written twice at every checkpoint (one in ten seconds, in the fill), read at every failover, and sent in part with every search for a common tag: 2.6 MB for
the commonest instrument. A finished file should be one pointer, to a tree of its segments.

**5. The checker.** It needs the volume at rest, and at 9.6 million files a second would have it for 29 hours. Its sums add up in any order, so machines could
each take a range. But it would also have to run beside the writers, on a view whose space is kept from reuse, as it is while an index is rebuilt.

## What doesn't break

A trillion files of the main job take 370 TB, and their index 6. They need three or four more tiers, about 0.6 µs a file, and one more level in the tree.
A selective search then opens some 35 sorted files instead of 20, side by side. Memory depends on the backlog and the caches alone, but for the catalog.
Searches that must *read* a common tag grow with it: two surveys with no file in common take 5 s now, and would take half an hour, because their files alternate by the thousand and
there is nothing to skip.
