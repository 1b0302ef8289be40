# F306: a node that was back was closed while the disk stalled

**How it showed.** An independent test of the core found it. Its welcome waited for the journal, and meanwhile another node wanted one of its locks.

**Cause.** A node sends no heartbeats before its welcome, and that counted as silence.

**Fix.** It counts as heard until the record that restores it is durable. That record is written even if the node hangs up.

**Tests.** `returned-node-is-closed-during-a-stall`.

**Cost.** If it does fall silent again, others wait a lease from the stall's end.
