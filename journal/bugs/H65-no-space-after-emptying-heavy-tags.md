# H65: after a crash, a volume that had been emptied refused a write

**How it showed.** An independent check of the promises found it on `aaa20bc`, in both runs of the profile `heavy` (seeds 154824 and 3). After the last crash all the files that filled the volume were deleted. A write of 1 MiB on the same node then waited 10.0 s, and got `ENOSPC`.

**Cause.** The tags had nothing to do with it, and the volume wasn't stuck. The crashed nodes might have had those files open, so [L28's fix](L28-unnamed-files-behind-a-fence.md) kept them for `absence_timeout`. The write gave up after [H61's](H61-write-waits-for-ever-for-space.md) ten seconds.
The simulation shows the same with one file of plain data.

**Fix.** Those ten seconds don't run while the node's deletions may be waiting for a node that is away (`has_patience` in `node/orphans.rs`). That counts for one `absence_timeout` at most, so nodes that die in turn can't hold a call for ever.
In the run that showed it, the longest call now takes 56 s, and none fails.

**What else was considered.** Freeing the files at once if the node is known to be dead. But after a loss of power nobody is left to say so, and a wrong guess loses an open file.

**Tests.** `absences::a_call_that_lacks_space_waits_for_deleted_files_that_are_kept_for_a_dead_node` in the simulation, and the trial `refill-after-heavy-tags`, fail without the fix. `absences::it_does_not_wait_for_ever_while_one_node_dies_after_another` holds the bound.

**Cost.** After a node has died, a call that lacks space can wait for 70 s where it waited for ten, if its own node has deleted files that aren't freed yet. It can't be interrupted meanwhile.
A node that has deleted nothing still gets `ENOSPC` at once, as it does for any space that another node has yet to free.
