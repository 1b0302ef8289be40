# H310: a store's outage turned a wait for the space of deleted tags into `ENOSPC`

**How it showed.** An independent tester of the core found it. A volume was filled with tagged files, and emptied. A `fallocate` then waits at the leader for the purge, for a few tenths of a second. When the store was paused for 12 s just then, the call failed, in 6 runs of 6. So did a `write`, in 1 of 2. Nothing was lost.

**Cause.** The ten seconds of `PATIENCE` in `server/space/grants.rs` also ran while the leader had no disk, and so could neither merge nor purge. [H221](H221-outage-ends-a-wait-for-space.md) mended only the node's own ten seconds.

**Fix.** They are measured on a clock that stands still during an outage (`server/space/uptime.rs`). The leader's watch already asks every disk in each round. A round counts for a heartbeat and a second at most, however long it takes. That also covers a leader that was stopped itself.

Beginning the ten seconds again after each outage would have been simpler. But a disk that is only slow looks the same, so a full volume on one might never have said so. This clock moves on with each round, so a wait ends within eight of the longest.

**Tests.** The trial `outage-while-tags-are-purged` failed in 3 runs of 3 without the fix. With it, on a busy machine, the call went through about a second or less after the store was back. If the pause misses the wait, the trial passes.
In the simulation: `deleting::an_outage_of_a_store_does_not_end_a_wait_for_the_space_of_deleted_tags`, and for the bound `deleting::a_full_volume_says_so_even_if_every_answer_of_its_store_is_slow`.

**Cost.** None while the disks answer the watch within a second. Otherwise `ENOSPC` comes later by the excess: after 16 s and not 10, in the simulation, with a store that answers every two seconds. No format or protocol changed.

**Not covered.** Each outage still uses up to 1.25 s of the ten, so eight of them during one wait end it. So does a disk that answers the watch promptly while its reads and writes stall.

An independent tester paused and killed stores, a node and the leader while writes waited on a full volume, and each wait ended within about ten seconds plus the outage.
