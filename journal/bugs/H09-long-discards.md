# H9: deleting a large file stopped all writers, and any failover

**How it showed.** On a disk where holes are slow to punch, writers stood still for as long as a deleted file's space took to discard. So did a new leader.

**The cause.** A settlement discarded each freed extent whole before it went on, and only settlements refill the pool. A store fences a leader only once its request in progress has ended.

**The fix.** A task of its own discards long extents, 8 MiB at a time on each disk (`server/space/discards.rs`). They rest until then, so a new leader finds them and starts again.
If the volume has nothing else and somebody is waiting, they are used as they are. The sweeps of small extents are bounded in bytes too.

**Tests.** The trials `writers-during-discard` and `failover-during-discard`.

**The cost.** A round trip for each 8 MiB. Freed space reaches the pool one settlement later.

An independent check read the discards for space that could be reused while one is in flight, and found none.
