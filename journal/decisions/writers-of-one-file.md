# Writers of one file take long turns

## The problem

Four nodes that wrote alternate 47,008-byte records of one file, as ior-hard and parallel NetCDF do, made 5 to 12 MiB/s. A file has one lock, and a node commits before it gives that up.
The next node's recall was always waiting, so each record cost a commit and a grant. Only an append could [keep the lock for a turn](101-owners-and-appends-that-others-watch.md).

## The options

| Option | Verdict |
|---|---|
| Lock ranges of a file | Not built. Neighbouring records share sectors, and each write changes the inode. Every rule for pages and sizes rests on one lock for a file's body |
| Send the write to the lock's holder | Not built. The holder's crash would lose writes that another node had acknowledged, so that node would have to keep them until their commit. It is what could reach the target |
| A turn for every write that had to wait | Writers that wait for one another, at a barrier or a database's lock, would sit out 2 to 4 idle milliseconds each time |
| A turn for each write that makes the file longer | On paper: the same, for ranks that each add a record between barriers |
| **A turn for a write that had to wait, unless the file's last turn was hardly used** | Chosen (`node/fs/streak.rs`). A file's fourth wait tries one. After wasted turns, only every 64th does |

A turn only delays a recall, for 50 ms at most, so no answer depends on any of this.

## What it gains by itself

`bench/sharing.py` on four mounts, one server and a store in memory. `2e1a22d6` and `0b072176` were run alternately, three times each, on 32 idle cores, as release builds without link-time optimisation.
The machine got slower throughout. Every byte was checked.

| | Before | After |
|---|---|---|
| One file that grows, MiB/s | 6, 7, 5 | 58, 58, 43 |
| One file that is given its size first, MiB/s | 11, 10, 7 | 94, 93, 62 |
| Two nodes write strictly by turns, writes/s | 377, 338, 189 | 377, 286, 177 |

In the last row at most a few writes in a hundred try a turn, and the drift hides what that costs.

## What it costs

Whoever else wants the file waits for up to 50 ms for each node that is writing it without a pause. It used to wait for one commit each.

## The limit

**The target of twice MooseFS, 600 MiB/s, is missed.** One node writes at a time. A write that makes the file longer also [needs a commit](106-no-size-is-shown-untold.md), since the other nodes have it open.
The node that is ahead pays that for each record, and the other three fill in behind it. A followed append took 2.4 to 5.3 ms in the same runs, so four records for each allow 34 to 75 MiB/s.
We didn't find out where a sized file's 0.5 ms for a record goes. Each reads the sectors that it shares with its neighbours, one after the other.

## Tests

`sim/streams::writers_`. One fails if no write but an append earns a turn, and the other if every wait does.
The second saw no turn at first: a library's write with no open descriptor asks whether the file is running, and then starts a transaction that hasn't waited.
