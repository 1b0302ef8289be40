# A shorter failover, and a crowd

## The problem

A failover stalled syncs for 2.2 s, and for 3.4 s on a large volume. One second is the timeout, and 0.4 to 1.2 s was loading the state ([86](086-the-bottlenecks-after-shards.md#5-a-failover)).
And 4,000 nodes couldn't join at once ([47](047-ten-thousand-nodes-and-a-trillion-files.md)).

## Loading the state

That is both copies of the checkpoint and of up to 20 MB of journal, the journal all from the first disk, and then replaying it.

| Option | Flaw |
|---|---|
| Checkpoint more often | The leader writes many megabytes each time, and its network is the bottleneck |
| Standbys read the state as soon as a beat is late | Four would share the first disk's link, at the very moment when the leader may be struggling to reach it |
| Standbys read the journal all the time | More code, and load on that disk for ever |
| **Start from the copy that a standby keeps [for searches](091-standbys-answer-searches.md)** | Only a standby that follows has one |

The new leader reads the journal from the last batch that its copy holds. That batch must be on the disk, at the same place and of the same term and length. A leader writes only one batch at each place, so the disk then
tells the same story as the copy. The batch is checked and repaired like any other, and what it says of the disks' progress is demanded. In every other case the state is loaded as before.
Rot in the parts that weren't read would go unnoticed, so a checkpoint is made at once.

`sim/tests/sim/takeovers.rs` has a copy that lacks the last commits, and one that lacks a whole checkpoint. It caught a planted bug, which skipped one batch too many.
With 60 nodes on one machine and a journal of 17 s, loading took 8 ms from the copy and 67 without (one run each). It has not been timed on a large volume.

We didn't open the leader's connections in advance. They are made beside the reading, and their handshakes got cheaper, as below.

## Finding the successor

A node whose leader was silent asked the first disk 16 times a second. With 10,000 nodes that is 160,000 questions a second, to the disk that the election needs.
Now the store keeps the question until the term changes, for a quarter of a second at most. A node hears at once, and asks a quarter as often. On Ceph it asks as before.

## What grew with the crowd

- **The lobby threw out our own.** It holds 2,048, and made room by dropping the oldest handshake. Now it does that only once nobody has got through for half a second. Until then newcomers wait in the kernel's queue.
  A larger lobby would only have moved the limit. The price is that a flood of 4,000 strangers a second can now fill that queue.
- **A store looked at every link for each new one,** under the mutex that all its control requests take. Now it does so when their number has doubled.
- **Each join built a tree of all the slots,** twice, and again at every replay. It is now one pass with no tree, which is still the square, but of a few nanoseconds.
- **Each welcome looked at every seat,** under the roster's mutex. Now there is a count.
- **A quarter of all processor time was P-384,** with 3,000 real nodes. It was the library's default, and we had never chosen it. New keys are P-256, which is as strong as the cipher. Old keys work as before.
- A join whose first connection timed out failed. It is now tried four times.

In the simulation, where processors cost nothing, 10,000 nodes joined in 1.5 s. The first sync came 1.9 s after the leader's death, and none was fenced. The test has 3,000.
With real connections, on a machine that other work overloaded five times, 3,000 nodes joined in 4.5 s, the longest sync across a failover took 2.2 s, and none was fenced (`shoal bench crowd`, one run).
With P-384 that had been 11 to 16 s and 9 s, though the benchmark also had a third of the threads then.

## What is left

A node still declares all its locks before it may commit, and all do that under one mutex. Each node has two connections to the leader and two or three to each store, so 10,000 need a limit of over 30,000 open files there.
Their heartbeats are 40,000 messages a second.
