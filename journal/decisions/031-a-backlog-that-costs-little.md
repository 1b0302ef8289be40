# A backlog that costs little

## The problem

The design says that a read's cost follows its own range's recent commits, not the backlog, and that writers are slowed
smoothly. Nobody had measured either. `bench ingest --hold` and `--gauge` now do, and both were false.

The figures here are single runs on an 8-core machine that held the whole cluster and nothing else.
[performance.md](../measurements/performance.md#the-backlog) has the repeated ones.

## Reads, with 10,000 runs waiting

| After | Cold `stat`, normal → held | Search | Sync |
|---|---|---|---|
| Nothing (`c3ff484`) | 10.8 → 28 ms, and some seconds with no answer | 21 → 196 ms | 10 → 108 ms |
| Naming only the newest run that touches a single key (`c55913b`) | 6.6 → 27 ms | 18 → 144 ms | 7 → 70 ms |
| Locating each directory by itself (`8d66ea6`) | 3.6 → 6.0 ms | 10 → 16 ms | 4 → 7 ms |

Our first guess was the keys that every commit changes: a busy directory's stamps, and the inode of a directory that is
being filled. Each version was a run to consult. So a run's range that is one key now promises that the run has that key,
and hides all older ones like it. That was real, but it was not the main cause.

The main cause was in searches. They located neighbouring inodes as one range, and between two directories' inodes lie their
entries, which every waiting run touches. Searches took the whole machine, and all else queued behind them.

With 10,000 *chunks* waiting, a snapshot looked in each for every tag, and a `stat` beside that went from 6.3 to 22 ms.
The server now keeps the hashes of each chunk's tags once 500 wait (`436e828`): 3.7 to 6.5 ms. A search itself still
grows with the chunks, from 11 to 31 ms, since a common tag is in most of them. P5 allows that.

## Slowing writers

Twice as much was offered as the server was allowed to take. *Spread* is the standard deviation of the rate from second to
second, over its mean.

| | 4 fast nodes | 240 slow ones | 240, compaction limited |
|---|---|---|---|
| A delay in proportion to p/(1−p) (`c3ff484`) | 0.37: from 21,700 to 81,200 a second | 0.11, at 2.5 times | Not run: only chunks were counted, not their entries |
| One that doubles eight times, by a smoothed backlog (`9605344`) | 0.02 | 0.07, at 2.5 times | 0.20 |
| The hard limit smoothed too (`aa73b16`) | 0.01 | 0.04 | 0.05 |

The backlog falls a round at a time, and writers followed that sawtooth. A filter would have added lag to a loop that
already has a second of it. Instead the round under way counts as draining at the speed of the last. We first kept the hard
limit on the raw backlog, for safety, and the top of each tooth then stopped everybody for a moment. Now the backlog can
pass the hard limit by one round.

What is left: only chunks and runs make pressure, not sorted files of higher tiers. And a limit on the *number* of runs
acts late when merging is short of bytes a second, since slowed nodes still commit every second. We have not measured that case.

## When to merge

All four policies are settings. In the first run of each, at 10,000 files a second on 240 nodes:

| Policy | Rounds in 28 s | Most runs waiting | Bytes written a file | Server's CPU a file, for everything |
|---|---|---|---|---|
| Waiting little: at once, 256 KiB at most | 5,620 | 229 | 3,233 | 104 µs |
| Self-clocking: at once, all that waits | 4,917 | 18 | 3,097 | 116 µs |
| Self-clocking after 3 s (the default) | 10 | 1,299 | 1,199 | 65 µs |
| Much at once: after 12 s | 2 | 3,792 | 981 | 67 µs |

Pure self-clocking makes rounds large only when the server is saturated. Short of that it merges each commit alone, and
writes 2.6 times as much. Waiting 12 s saves a sixth more, part of it only because the run ends with more unmerged, and
breaks the 10 s aim for the lag. The default stays.
