# F401: a paused node missed a repair, and stopped merging for good

Found by an independent test of repairs.

**How it showed.** A node was paused for 4 s through a repair that dropped a file which it had open. It then wrote to the file and synced. No merge of that shard balanced again, and another repair hung.

**Cause.** A node forgets damaged keys when it hears of them, and this one never heard: the damage came and went while it was paused. The repair locked only what it changed, and a file that had left no trace needed no change. So the node kept its lock and its cache, and committed a change to an item that was gone.

**Fix.** A repair first takes the write lock of every key in doubt (`node/repair/claim.rs`), and again once they are in quarantine.

For volumes that have stopped already: each change records the hash of the value that it replaces. When a merge doesn't balance, the leader follows those through the job's layers (`tree/merge/conflicts.rs`), and puts the keys where they disagree in quarantine. Merging goes on, the status names the inodes, and a repair moves the files to `lost+found`. Quarantine was chosen over a new kind of damage since it needs no change of format. Quarantining the whole shard would have moved all its files.
If the stale commit also freed sectors, that isn't undone. That case wasn't tried.

**Test.** The trials `paused-node-misses-a-repair` and `merging-that-a-repair-stopped-goes-on`, in which 0.2.0 stops the volume; and `a_change_to_a_value_that_was_not_there_is_found`.

**Cost.** A repair asks for a lock for each inode in doubt, or for each group of them.
