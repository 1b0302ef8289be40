# Cutting the main tree into shards

## The problem

At the customer's 400,000 files a second, merging fell 41 s behind on one machine, and 42 s behind within a minute on separate ones. With merging held, the same cluster took the peak
easily. And a leader that was only draining a backlog used 1.4 of its 8 cores. So merging was waiting, not working.

It went in rounds: load all the runs, rewrite the leaves, join the parts, flush, publish. Each stage waited for the slowest part of the one before, and the next round waited for them all.
Only the leader could do any of it, so all of it went through one network link. Three settings could buy a little time, if an operator knew which way to turn them.

## How to cut the work

| Option | For | Against | |
|---|---|---|---|
| One tree, with the parts of a round sent to other servers | No change to the format, or to readers | Still in lockstep: one slow server or one damaged page holds up every key | Not built |
| Stripes, by a hash of the inode | Even load, with no measuring | Every run touches every stripe, and a directory's new files are scattered over all of them | Not built |
| Ranges, with several counters of inode numbers to spread new files | New files go to many shards at once | The number of counters is one more thing to tune, and each leaves a ragged end | Not built |
| **Ranges, with one counter** | A commit falls in few shards. Neighbours stay neighbours | All new files are at the right-hand end | Chosen |

These were settled by argument, not by measurement. The last one's weakness turned out to be cheap to cure. The end of the key space is cut off as a new, empty shard for every 512K inode numbers,
which takes no reading or writing. Nodes take numbers well ahead of using them, so several such shards are filling at any moment.

Old shards split when their measured work is large, and quiet neighbours join. So the number of shards follows the load and not the size of the volume, and every node can know them all.
A connection is sent only the shards that have changed since it was last told.

## What had to stay true

**A reader must not see a run that its shard has merged.** Such a run may still exist, for a slower shard, and would bring deleted files back. So a view names each shard's merge point, and only the runs after it.

**Every merge must balance.** With one tree, the ledger was checked only when the middle level was empty. Now each range of a run carries its own ledger, and an entry carries the hash of the item that it replaces.
So the journal can work out what any shard must add up to, from the runs' records alone, and refuse a merge that doesn't. A range that crosses a border can't be divided, so those two shards are then merged in one job.

**Runs are freed oldest first,** once every shard has passed them. Counting references would free a few sooner, but a single number can't be wrong in as many ways.

## Who does the work

A standby used to hold nothing and do nothing. Now it is an incarnation, like a node: it writes only into space that the journal has granted to it. We gave it one cure for every trouble.
It is dismissed, its jobs are done again, and it is fenced before its space is reused. [76](076-what-can-go-wrong-with-a-helping-server.md) tells how that is tested.

A job goes to the least busy server, and a shard stays with the one that has its pages cached unless that one is much busier. The leader counts as half full, since its cores are needed for locks.
We did not give shards to servers for good, as we first meant to. With nothing owned, there is nothing to hand over when a server comes or goes.

## What it costs

- A run's record is larger, by a size and a ledger for each range.
- A job reads only its own keys of a run, but it does read the run's inner pages, and so does every other job that needs that run.
- Four settings are gone: `merge_round_bytes`, `merge_parts`, `scatter_leaves` and `middle_bytes`. `shard_bytes` is new, and `deferral` is there for tests and comparisons.

[86](086-the-bottlenecks-after-shards.md) has the measurements, and [83](083-one-middle-level-or-tiers.md) compares the ways to hold scattered changes.
