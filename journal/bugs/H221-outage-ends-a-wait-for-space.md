# H221: an outage turned a wait for a deleted file's space into `ENOSPC`

**How it showed.** An independent tester of the core had a write wait for the space of a file that its node had deleted, and paused the only server for 12 s. The write failed, though the volume was nearly empty afterwards.

**The cause.** The ten seconds of `PATIENCE` in `node/orphans.rs` also ran while the node had no lease, and so could free nothing.

**The fix.** They start again once the lease is back (`note_lack_of_lease`).

**Test.** The trial `outage-while-waiting-for-space`.

The leader's own ten seconds in `server/space/grants.rs` had the same fault. That was [H310](H310-outage-while-tags-are-purged.md).
