# Costs are counted with the clock stopped

## The problem

Fixes for rare faults had made ordinary calls pay, and no test noticed: an `open` came to wait for the journal, and a directory's rename for every mount. Benchmarks on a busy machine vary by more than such a change.
So the gate needed counts: exact, the same on a crowded machine, free of heartbeats and merges, and with a true measure of round trips *in series*.

## Options

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| | Why not |
|---|---|
| Count a library call's pending polls, as `bench ingest` does | It sees no mount. It takes the leader's two round trips to the store, within one reply, for none |
| Delay every packet by 200 ms on the emulated network, and divide | It is a timing. It also runs into the product's own timeouts, such as the 400 ms for which a rename waits for other nodes |
| A logical clock in each message | It measures what happened to come before, and not what was waited for. If an answer overtakes an unrelated request by chance, the count rises. It needs a field in every message, and a list of background kinds that would go stale |
| Hold packets in the emulated network until all is quiet, with settings that make every timer long | Some timers are no settings. TCP retransmits what is held, and shrinks its window, which makes up hops. And it can't show what happens when locks are shed |
| **Stop the clock, and pass messages on hop by hop** | Chosen |

## The choice

The real programs already get time and connections from one trait. In a build with assertions, an environment variable gives both to a *conductor*. That is three branches in `RealHost`, which a release build compiles away. The only new counter is one addition for each batch of the journal.

- **Background work is left out by its kind:** it is what a timer starts, and no timer fires. So there is no list of kinds to keep, and a new sort of heartbeat needs no thought.
- **A hop** delivers all that was sent once every machine is at rest. That is the length of the critical path on a network in which only messages take time.
- **At rest** is decided from `/proc`, by two listings of a machine's threads in which each is blocked and none was switched. A thread that naps and polls counts as at rest after three naps in which no other stirred.
- The conductor's clock is a day ahead of the machine's, because wardens and preloaded programs hold a node's deadlines against the real one. The lease is an hour, because the kernel's timeouts are a share of it.

It agrees with what was measured independently by timing: four round trips for a sync, two for a shared create by mount and none by library, three for the journal's record that an `open` waits for.

## What failed

Three things differed between the first runs. Each was in the scripts, and none in the measure.

| | Cause | Cure |
|---|---|---|
| `read-later` took 4 or 5 | Two seconds was near the time at which the last lock is shed, so the phase of a timer decided | Five seconds, which is far from both 1 and 30 |
| `rename-dir` by mount took 11 or 14 | By reading: the other mount asks its kernel to forget the directory, and looks it up again unless that has happened first | The other node holds the directory open |
| Leaves grew from row to row | This changed no count that I saw, but a split in the middle of a row's files would | The volume is emptied before each row |

The second is the method's limit: a race *within* one machine can still change a count. `--explain` shows the hop at which two runs part. Force such a race in the script; don't allow a range.

## What it costs

The whole table, beside one idle mount and beside 100, took 234 s on three cores that other work kept busy, and 275 s of processor time. One row takes about a second.
The 39 rows beside one idle mount came out the same in seven more runs. Those took from 1 to 6 minutes, as fault tests and an emulated guest crowded the same cores.

`bench/count-requests.py` and its test stay. They count `stat`, `ls` and `tar`, which the table doesn't have, and show the requests' kinds.
