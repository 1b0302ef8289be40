# Syncs on busy nodes, and what didn't help

**The problem.** With 240 unpaced library nodes, a sync's p99 was 450 to 800 ms, and the target is 250. The rate's target is 1,200,000 files a second.

All figures are single runs of 12 s on one machine of 32 cores, built without LTO, with memory that had been touched before.

| Build | Files a second | Sync p99 | Search p99 |
|---|---|---|---|
| None of the three below | 602,000; 654,000 | 532; 448 | 110; 94 |
| All three | 585,000; 598,000 | 247; 243 | 102; 99 |
| Without rationed real-time priority for the thread that commits (**kept**) | 622,000 | 487 | |
| Without even spacing of merges (6cc48847, reverted) | 582,000 | 264 | |
| Without a store's queue for bulk writes (fef912dc, reverted) | 597,000 | 242 | |

So the priority halves the p99 and costs about 6% of the rate. A change waits for another node's commit, and fell from 32 ms to 22.
Paced at 400,000, the p99 went from 179 ms to 139.

**Also tried.**

- Touching a store's pages ahead: 607,000 and 258 ms, which is no gain.
- Huge pages, with 40 nodes on 5 cores: 7 to 18% less processor time, but 72 MiB a node against 40, and a search's p99 of 213 to 329 ms against 67 to 86.
- Short tags and entries are no longer on the heap. That is kept, and wasn't measured by itself.

**Not met.** The rate. With `--change-percent 0` the same machine made 1,173,000 a second, at 23 µs a file against 44. The profile is flat, and a change
takes about 55 context switches. With `--random-names`, paced for 60 s and before these changes, a sync's p99 was 1.2 s and the lag 10 s.

**A trap.** On a virtual machine whose memory has never been touched, the same job made 405,000 to 542,000, with a p99 of 1.2 to 1.6 s. The store's threads
were copying into fresh pages under the file's lock.

## Heartbeats

One sent by itself costs the leader three packets. Now each commit takes one along, and otherwise they are 2.25 `heartbeat`s apart, if the lease is twelve or
more (`node/beats.rs`). A node under pressure, or with less than three quarters of its lease, beats as before.

With 40 nodes that each sync once a second, at `--network rtt=2ms`, the leader's packets with each, in and out, fell from 20.5 a second to 12.5. The target is 8.
The first figure is the same build with `lease=2900ms`. Both are single runs of 30 s.

With the quicker failover it is 11.0. But a node now asks the disk who leads after 1.25 `heartbeat`s of silence, which a quiet one reaches between two heartbeats.
So the first store's packets with each rose from 11.3 a second to 16.5. Counting silence only while a call is unanswered would save those, and make a quiet
node slower to notice a paused leader. That wasn't tried.
