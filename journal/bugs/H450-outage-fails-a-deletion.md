# H450: a store's outage made a deletion on a full volume fail with `ENOSPC`

**How it showed.** A developer found it while fixing [H310](H310-outage-while-tags-are-purged.md). In the simulation, an `unlink` was waiting for room on a full volume when the store was paused for 25 s. It failed. Nothing was lost.

**Cause.** The leader keeps a deletion waiting only while merges or compactions are being published, and in an outage none is. So it refused each of the node's forty tries, which last ten seconds.

**Fix.** The leader refuses no deletion while the clock of `server/space/uptime.rs` stands still. The node keeps most of its tries for when the disk is back.

**Test.** `deleting::an_outage_of_a_store_fails_no_deletion_that_waits_for_room` in the simulation, whose steps failed with the fix of H310 alone. There is no trial with real processes.

**Cost.** A deletion that will be refused anyway hears so only after the outage.

An independent tester paused a real store while deletions waited on a full volume with its merges held: an `unlink` failed in 2 runs of 2 without the fix, and in none of 7 with it.
