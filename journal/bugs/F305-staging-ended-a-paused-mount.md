# F305: staging a file cost a paused node its own work

**Found by** an independent test of disks and cold data.

**How it showed.** A node read a released file, appended to a file of its own, and was paused. Another node read the released file. The first lost its append and its mount.

**Cause.** Staging is a change, and a node that had changed anything under a lock which was taken had to end.

**Options.**

| Option | Outcome |
|---|---|
| Commit before the read returns | It passes the trial, but a pause during staging still loses the work |
| Never have chores and programs' changes uncommitted together | Writers would wait for each staged commit, and a node with only file locks would still lose those |
| **Undo the chore** | Chosen |

**Fix** (`node/chores.rs`). Each set of changes knows the files that only staging, releasing or moving has changed. If such a file's lock was taken, its items are struck out, and its space is taken back.
A commit that was on its way is written again without them. The leader takes none from before the forfeit, so the first version can't get in. `shoal stage` and `shoal release` do the work again.

**Tests.** The trial `reading-a-released-file-ends-a-paused-mount`, and `a_silent_node_gives_up_what_it_was_staging_and_keeps_its_own_work` in the simulation, which also has the commit on its way.

**Cost.** `shoal release` now waits for a silent node's files, and doesn't take them.
