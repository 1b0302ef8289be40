# File locks are a table on the leader

## The problem

`flock` and `fcntl` locks must hold across nodes, outlast the leader, and end with their node. SQLite from four nodes is the test:
it polls with `F_SETLK`, and splits, upgrades and downgrades ranges in every transaction.

## The options

Weighed on paper:

1. **On top of the locks on keys.** Whoever holds a file's key would keep its table, so repeated locking on one node would be free.
   But the table would have to travel with the key, through a node that may die with it.
2. **In the journal.** It survives anything, at the price of a flush for each call, to save what is worthless once its node is gone.
3. **In the leader's memory,** declared again after a failover, as the locks on keys are. Each call is a round trip.

We chose the third. A lock and an unlock together took 134 to 422 µs (medians of six runs, all on one busy machine).

## What shaped it

**A call either only adds or only removes.** After a broken connection, a node doesn't know whether its last call was carried out.
Claiming too much clashes with a lock that the server has since given away; claiming too little loses one. A downgrade over a partly held range
both adds and removes, and can fail, so neither guess is safe. The node therefore sends it as two calls, and declares what it has been
granted less what it has asked to give up.

**A refusal asks the holder first.** The kernel tells a mount of a last `close` only after that has returned, so the lock is still held when the
program, or a script on another machine, tries again. The server now has the holder's node catch up before it refuses anybody. The node sends
a request through its own mount, which the kernel queues behind the close. Two nodes took turns to open, `flock(LOCK_NB)` and close, 20,000
times; three runs each way, run alternately, with the question switched off in `FileLocks::judge`:

| | Wrong refusals | A true refusal, median |
|---|---|---|
| Refuse at once | 1,577, 358, 974 | 196 to 215 µs |
| Ask the holder | 0, 0, 0 | 546 to 708 µs |

It also settles what polling does about a dead holder. The call that waits for the answer makes the holder *needed*, so it is fenced after its lease.

**A fenced holder ends.** NFS lets such a node carry on, and fails I/O on the descriptors concerned. But a lock file usually guards *other*
files, and only ending the node stops those writes.

## What it costs

`fcntl` locks end at any `close`, which a mount hears of only by `FLUSH`: one more request for each file. Descriptors from
`O_CREAT | O_EXCL | O_WRONLY`, which is how files are ingested, are spared it. [posix.md](../../docs/differences.md) lists what that changes, and [112](112-six-small-wrong-answers.md#locks-and-a-close-that-isnt-heard) narrowed it.
