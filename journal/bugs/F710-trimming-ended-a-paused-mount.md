# F710: trimming a file cost a paused node its own work

**Found by** a search for [F305's mistake](F305-staging-ended-a-paused-mount.md) elsewhere.

**How it showed.** A node truncated a large file and synced that, appended to another, and was paused. Another node read the first file. The append and the mount were lost.

**Cause.** The rest of a truncated file is freed in the background, and those steps counted as changes under the lock that was taken.

**Fix.** Those steps are undone, as staging is (`node/chores.rs`), and then taken again. The file's orphan item is deleted only once they are committed, or an undoing would leave nobody to free the rest.

**Tests.** `trimming-ends-a-paused-mount`. `a_silent_node_gives_up_what_it_was_trimming_and_keeps_its_own_work` in `sim/forfeits.rs` cuts the node off while steps are uncommitted.

**Cost.** One more commit, in the background, after a truncation that took several steps.
