# L28: a node that was paused, fenced and back lost its open files that had no name

**How it showed.** A pause of one lease was enough, if another node wanted a lock. The node joined again, and its unlinked and `O_TMPFILE` files gave `ESTALE`, even synced ones.

**Cause.** Such a file lives while somebody holds its `Open` key, and a fence handed on every lock at once.

**Fix.** No file that a fenced node *may* have open is freed until it is back, or `absence_timeout` is over.

- The record that closes such a node, `Away`, says how long it has. So every leader and lock server knows of it before any of its locks is handed on.
- A table of locks grants no `Open` key exclusively within the ranges that the node held. One that never heard those, as after a failover, keeps every file that there was at the fence (`server/locks/table/away.rs`).
  Names go at once, and only the freeing waits. A node that already held a file exclusively still frees it.
- A node that is back gets more time until it has locked its open files again, and then ends the wait. An eviction ends it too.
- The journal is told how much time is left, so failovers don't start it again (`server/members/away.rs`).

**What else was tried.** The first fix had each node send the leader a list of its open files, which went into the journal once it was silent. That kept no file needlessly, but the list was always late.
It missed a file opened in the last heartbeat, a leader that died at the same moment, lock servers, and any file beyond 16,384. An exact list would take a durable record for every `open`. The lists are gone.

**What no fix can give.** A node that stays away beyond `absence_timeout` looks like a dead one, whose space must come back. Its nameless files may be gone, and then give `ESTALE`.

**Test.** `sim/absences.rs`; `a_node_that_is_fenced_and_comes_back_still_has_its_open_files` in `sim/fencing.rs`; the trials `unnamed-files-behind-a-fence`, `-a-failover` and `-a-sudden-failover`.

**Cost.** For up to `absence_timeout` after a node dies, deleting a file that it had lately used gives no space back. If the leader changes or the locks move meanwhile, that goes for most files.
A full volume stays full for so long. Once 4,096 of a node's deletions are waiting its others wait too, or they would take kilobytes each. Writers of those files get one lock for each.
Emptying a volume of 64,000 files just after its whole cluster had lost power took 190 s on a busy machine, where it took 28. Format 9 has two more records and a list in the checkpoint; protocol 11 has `Returned` in place of the lists.

**A changed test.** In `sim/fencing.rs`, the last assertion for a node that stays away was that the state has no lists of open files. It is now that nobody is `away`, which took their place.
A developer who didn't write that found it as strict: each says that the state keeps nothing for the node, at the same moment. The seeds, the times and the count of inodes are unchanged, and the bound on waiting deletions only added a test.
