# Handing over the lead

## The problem

A leader that is stopped on purpose should cost programs less than a second. It already resigned on the disk, so that a standby didn't
wait out its timeout. On one machine the next leader was serving after a quarter of a second, and we took the aim for met.

On separate machines it wasn't. A new leader read both copies of the whole journal, 128 MiB, to be sure that its end was no gap
([21](021-bugs-found.md)). That is nothing from a local page cache, and most of a second over a network.

## How it was measured

Three virtual machines of two cores: a store, two servers, and eight mounts, with TLS between them. The journal came across at about
150 MB/s. The main job offered 1,000 files a second. Beside it, one program wrote and synced a file on one mount and read it on another,
in a loop. The leader was stopped ten times a run, six seconds apart, and the *stall* is that program's longest round at each stop.
The builds were optimised but had assertions on. No run had a wrong answer, and the checker found every volume clean.

| Design | Stall, median of each run | Worst | Of which reading the state |
|---|---|---|---|
| 1. Resign, and read the whole ring | 988, 978 ms | 1,140 ms | 670 to 1,190 ms |
| 2. A checkpoint, then a farewell in the journal | 194, 174 ms | 237 ms | 32 to 65 ms |
| 3. Read only up to the horizon | not measured | | 130 to 440 ms |
| 4. A checkpoint, then read up to the horizon | 191, 209 ms | 325 ms | 35 to 130 ms |

The first two were run alternately. The others came half an hour later, when a round with no stop took 18 ms and not 11, so the machines had
become slower. One run of the second also had a round of 599 ms between stops, which we can't explain. The third row is from killing
the leader, which stalled the program for 1.8 to 2.2 s, 1.5 s of that the standby's timeout.

## The options

**A farewell.** The leader ends its term with an empty batch. A successor whose term is the very next knows that nobody can have written
since, and stops reading there. A later leader must not trust it: if the successor's first batch is lost, the journal looks just the same.

**The horizon** is a place, noted beside the superblock, that the journal hasn't reached. It was built at the same time, for failovers
after a crash, and it helps a handover too. It leaves a successor the tail since the last checkpoint, up to 16 MiB a copy, and up to 4 MiB beyond.

**A checkpoint first.** The leader that is told to stop goes on serving until it has cut that tail to 1 MiB. It stops a little later,
but nobody waits for that.

**A standby that follows the journal** would have nothing to read at all. We didn't build it: it would be a second way to load the
state, and one that reads while another server writes.

## The choice

The fourth. The farewell saves some 60 ms more of reading, but takes a second rule for where the journal ends, beside the horizon's, and a
mistake in such a rule loses commits silently. It was written against the older recovery and is not in the history. The checkpoint is twenty
lines, and safety doesn't depend on it: if it takes longer than a lease, the leader resigns without.

Its first version left as soon as the superblocks were written, before the record that says that the checkpoint is over. The checker
excuses a damaged superblock until it sees that record. The scenario in `sim/changes.rs` showed it.

## What is left

About half of the stall is polling: a standby looks at the disk every 125 ms, and a node tries again every 62 ms. A successor grants no lock until
every node has declared its own, so one node that is paused makes the handover last a lease. We measured with eight nodes, not with 240.
