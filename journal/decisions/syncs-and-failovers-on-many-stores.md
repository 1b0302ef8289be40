# Syncs and failovers on many stores

[The customer's day](../measurements/separate-machines.md) had sync p99 at 333 ms, one false failover, and standbys that followed 1.5 s late.
All below is from reading. Three changes were written, but **none was timed, so none is in the product.**

A sync waits for the commit in flight, then one round trip to each store that it writes, and one to the leader. There it waits for one or two batches of the journal.
Each is two round trips: a write to the first two stores, and a word to the first. That is four to six in series, and up to twice that behind another commit.

| Suspected cause | Change | Commit |
|---|---|---|
| A grant is gathered from the smallest large extents, each from the next disk. A fresh pool gives one piece, but reused space gives dozens, so commits come to wait for more stores. That may be the drift | Stay on one disk for 16 MiB | `9d6ef272` |
| A winner keeps its standby's port open while it takes the other disks, and hangs up on those who come for the leader. They try again after a second | Stop accepting once the first disk is won | `33ef8b1c` |
| A standby learns how long machines stand still only from the leader's, and so from a false failover | Learn it from the stores' answers too. That lengthens a true failover on such machines, since silence can't be told from death | `33ef8b1c`, with a test in `ffd169f3` |

**Keeping writes off the journal's stores** wasn't built. If the pool merely passes over them, their space piles up in it until all writes go there. It must be done where space is drawn from the free tree.
