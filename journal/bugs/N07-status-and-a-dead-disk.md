# N7: the status reported health while a dead store hung every sync

**How it showed.** With an added disk's store killed, `shoal status` exited with 0 and never named it.

**Cause.** The leader asked each store for its counts of traffic, and the status had a line for a store that didn't answer. But the line
gave no address and changed no exit code, and a store gives those counts from memory.

**The kind.** A store that is dead, paused or cut off; a store that answers while the disk beneath it hangs; a disk that fails its reads; and Ceph, which keeps no counts and so always "answered".

**Options.**
- The age of the leader's heartbeat on each disk. It misses the hung disk, since heartbeats never queue behind I/O.
- A constant probe. It would put traffic on an idle volume.
- **Chosen:** a question or a scrape starts a probe, which reads the label and flushes (`server/probes.rs`). A store's flush with nothing
  dirty writes nothing, but waits for one that is stuck. The probe outlasts the question, so its age can be reported. The command waits up to
  five seconds for a silent disk, or a busy one would fail it at random.

**Limits.** A disk that hangs while nobody writes is noticed only once somebody does, since the label is in the store's page cache.

**Tests.** `status-with-a-dead-store` and `status-with-a-hung-disk`. Both failed before.
