# L28: a node that was paused, fenced and back lost its open files that had no name

**How it showed.** A pause of one lease was enough, if another node wanted a lock. The node joined again, and its unlinked and `O_TMPFILE` files gave `ESTALE`, even synced ones.

**Cause.** Such a file lives while somebody holds its `Open` key, and a fence handed on every lock at once.

**Fix.** A node tells the leader which files it has opened and closed, with each heartbeat, commit and answer to a recall. When the leader fences it for others' sake, a *stand-in* takes over just those keys, until `absence_timeout` (`server/members/stand_ins.rs`). A node that is back locks them again itself. One that leaves or is evicted gets no stand-in.
Once a node has been silent for two heartbeats its list goes into the journal, and a new leader starts with a stand-in for each such list.

The node's locks alone don't say what is open: one range may cover thousands of files. Putting off every deletion within its ranges would have held a dead node's space, and a full volume, for a minute.

**Still open.** If the leader dies before it has noticed the silence, the files are lost as before. That would take a record for every `open`, or putting off all deletions after such a failover; neither was built. Nor is there a stand-in on lock servers, which are off by default, or for a file opened in the node's last heartbeat with no commit since. The journal's lists hold 16,384 files in all, and fewer in a small journal.

**Test.** The trials `unnamed-files-behind-a-fence` and `-a-failover`, and `a_node_that_is_fenced_and_comes_back_still_has_its_open_files` in `sim/fencing.rs`. `unnamed-files-behind-a-sudden-failover` is expected to fail.

**Cost.** The space of a nameless file that a dead node had open returns after `absence_timeout`, where it could after a lease, and each failover starts that time again. Format 8 has one more record. Protocol 10 has one more small message, sent only when the open files have changed.

An independent check fenced one node three times running, the last followed by two failovers, and its nameless files were still there. Beside a stand-in, truncating, unlinking, renaming, locking and running the open files waited for the fence and no longer.
