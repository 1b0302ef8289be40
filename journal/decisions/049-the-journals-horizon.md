# The journal's horizon

## The problem

A missing batch may be the journal's end, or a gap with acknowledged batches beyond it. Damage can be of any length, so a new leader read
both copies of the whole ring to be sure ([21](021-bugs-found.md)). That is 128 MiB, though a checkpoint comes every 16. On one machine it takes
0.15 s, and we thought it cheap. On separate machines a failover took 3.6 s, against an aim of 3.

## The options

Only the last was built. The others fall to an argument, not to a measurement.

1. **A smaller ring.** The longest record is a quarter of it, and the rest is what lets commits go on during a slow checkpoint.
2. **Look a fixed way past the end.** That was the bug.
3. **Serve at once, and search the rest meanwhile.** By the time that a gap is found, new commits have been acknowledged on top of the loss.
4. **An end mark after every batch.** It doubles the usual write, and a disk that loses a write leaves a valid mark in the middle.
5. **Standbys follow the journal.** They would have less to replay, but no better idea of how far a dead leader got.
6. **Say beforehand how far the journal may go.**

## The choice

The *horizon* is a position that no batch has reached, kept in two sectors outside the ring. Before a batch would reach it, the leader moves it
4 MiB on and flushes. A new leader reads from the checkpoint to the horizon: 8 MiB on an idle volume, and up to 40 when a checkpoint is due.

It is built so that being wrong can't lose a batch that is there. The horizon only limits the search *beyond* the end. If the batches run up to it,
or neither copy of it is whole, the whole ring is read as before. The checker always reads the whole ring, and reports a horizon that the journal has
passed; so every simulated crash that is checked also tests the order of the two writes.

| On an empty volume, on one machine | Reading the state | The server's memory |
|---|---|---|
| Whole ring | 148, 151, 161 ms | 143 MiB |
| To the horizon | 18, 19, 20 ms | 27 MiB |

**It has not been timed again on separate machines.**

## What it costs

One more write and flush for about a thousand batches, and for a leader's first. The first leader of a new volume still reads it all.
A gap would be missed if the disk also lost the last writes to both copies of the horizon, and left them whole; the checker would still find it.
