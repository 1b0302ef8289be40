# N8: rot in a file's data raised no alarm

**How it showed.** The read gave `EIO`. The status, metrics and alerts showed nothing, and the log gave only an address.

**Cause.** Only merges told the leader of damage, and they never read file data.

**Options.**
- Record it in the journal, as damaged items are. That lasts, but changes the format for something that decides nothing. The background scrub will need a durable cursor, and can keep its findings with that.
- Keep it in the node, and count it there. It would vanish with the node, and a deletion on another node wouldn't end it.
- **Chosen:** the node reports the sector, from a read or a partial write. The leader confirms that the file still has it and that it is bad, lists it, and looks again every
  eight heartbeats. Nodes repeat their reports to each new leader. The node's log has the path; the status, which any user may see, has only the inode.

**Limits.** 256 files. The list forgets a file if the leader and the node that read it are both restarted, until somebody reads it again. Rot that nobody reads is found only by `shoal check`.

**Tests.** `rot-raises-no-alarm`, which failed before. It was extended to the metric, a failover, the log and the deletion.
