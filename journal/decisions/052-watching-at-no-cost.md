# Watching a cluster at no cost to it

**The problem.** An operator could see that writers were slow or that a node was gone, but not why. A file is six requests and a few
tens of microseconds, so what is added to each is felt; and a cluster may have a thousand nodes to look at.

## Counters are plain numbers, and a page is made when it is asked for

The usual way is a registry of atomic counters and histograms, and a timer round each operation. That would be two more readings of the
clock for each request, and lines of cache shared between threads. But every operation of a node already holds one mutex, and has read the clock
once. So the counters are fields under that mutex, and only a *wait* is timed, by its cause. That answers "why is this node slow?" better than a
histogram of all calls would. The registry was not built, so there is no figure for it. The cost of ours: no latency of single calls, only of
syncs and searches; and a wait is counted when it ends, so a node that is stuck shows in `shoal_node_lease` and the leader's waits, and not there.

Before (24b6e6a) and after (14a34c5), release builds without LTO. First the CPU time of nodes, servers and store for each file of the main job,
with 8 nodes, at a fixed rate for 15 s, run alternately. After, all 12 processes were scraped and `top` asked about once a second.

| µs a file | Before | After | Medians |
|---|---|---|---|
| Library, 20,000 a second | 147, 162, 162, 133, 129, 143 | 153, 158, 154, 128, 140, 142 | 145 and 147 |
| Mounts, 6,000 a second | 491, 528, 487, 453, 435, 475 | 554, 563, 462, 435, 456, 469 | 481 and 465 |

The machine's load was 100 to 340 on 32 cores, which inflates them all, and pairs differ by -5% to +13%. That rules out a large cost, and no more.
So we counted instructions too, with Cachegrind, in a mount that was given 6,000 files of three tags each:

| Thousands of instructions a file | Before | After |
|---|---|---|
| The whole process, its start included | 172.9, 174.1, 173.0 | 173.5, 173.3, 173.6 |

That is 0.3% by the medians. A first attempt used the main job itself under Cachegrind, and told nothing: the runs made different numbers of
files, and the fixed costs hid the rest. An idle leader of 240 mounts took 1.42 to 1.46 s of CPU in 8 s before, and 1.40 to 1.44 s after.

## `top` asks only the leader

It could have asked every node, and learnt their waits too. But nodes have no port that members use, and a paused one is just the one that
wouldn't answer. The leader sees every commit, and a commit says how many inodes, tags and bytes it holds, so each member's rate
costs a few additions for each commit and no message. With 240 members a report takes the leader 2.8 ms of CPU, with its TLS handshake, and is 47 kB as JSON.
Rates go by the leader's clock, so a late answer bends none. The cost: work shows when it is committed, up to a second late; reads don't show by member; and a failover begins
the counts again. Offered 3,000 files a second, `top` showed 2,930 to 2,950 in two looks; about 15 a second were deleted.

## Both sides say why

The leader knows only that a node was silent, and whether anybody needed its locks. Only the node can tell a pause from a partition: its own
timer fired late, or it ran and wasn't answered. So each logs its half, and the [runbook](../../docs/troubleshooting.md) puts them together.
Pacing comes and goes with every merge, so a condition is logged when it begins, and again when it has been over for five seconds.

Members' names are in the status and the log, and never in a label. A thousand nodes then make no more series at the leader than one does.

## What isn't tested

Every query of the dashboard must get an answer from a real Prometheus, but no Grafana has drawn it.
