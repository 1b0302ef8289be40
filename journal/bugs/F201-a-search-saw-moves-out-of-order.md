# F201: a search saw two nodes' moves out of order

**How we knew.** An independent test of searches found it. One node moved a synced file out of `desk/job/out` to `desk/results`, and another then moved `job` away. A search of `desk` missed the file, with no fault. The other way round, it gave a user a path that never was, with its tags.

**The cause.** A view is a prefix of the commits. Locks order the changes to one inode, but a path is made of several, and the two moves shared no lock. Separately, the slow way of a search laid a node's own unsynced file over a view that came after that file had been moved.

**The fix.** [Two rules](../decisions/commits-in-the-order-of-calls.md) in `node/search/order.rs`. And the slow way now checks, as the quick one did, that the files which it laid over haven't changed since.

**Tests.** The trials `search-misses-a-file-that-never-left`, `search-gives-a-path-that-never-was` and `search-crosses-its-own-nodes-rename`; `sim/order.rs`. The simulation's model had let a path be made of any unsynced versions. It now knows the order of the calls.

**The cost.** See the decision.

## A silent node's links and tags

A review found two changes that a silent node could commit after another had moved a directory above them. The mover takes only names from it, and these change no committed name.

**A hard link** did make a search miss a file (`search-misses-a-paused-nodes-link`). A committed file's first link into another directory now returns only once it is committed, so `cp -al` takes a commit for each file.
The link could have marked the old name as changed instead. That is free, but the mover would then end the node. Or the mover could have waited for the node, but it can't tell a link from a plain write.

**A change of tags** is no breach. It bears on no path or permission, and a search owes nothing to tags that aren't synced: it gives the same answer if that node dies.

## One rule for links and moves

An independent test then found that `ln f f.tmp; mv f.tmp elsewhere` waited for no commit in either step (`search-misses-a-paused-nodes-renamed-link`). And the wait made `cp -al` [too slow](F221-each-link-takes-a-commit.md).
So the list of calls that wait gave way to [locks on places](../decisions/commits-in-the-order-of-calls.md#places), by which a mover finds any such change.

**Tests.** That trial, and `a_silent_nodes_links_and_moves_are_seen_or_lost_once_a_directory_above_has_changed` in `sim/order.rs`. The model now binds a search to each link, move and deletion of a link beneath a directory that has changed since (`sim/model/order.rs`).
