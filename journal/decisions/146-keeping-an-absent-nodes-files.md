# 146. An absent node's open files are kept by a list

**The problem.** A machine that was cut off for longer than `absence_timeout` lost its open files that had no name, even synced ones ([D1](../bugs/D1-unnamed-file-lost-in-a-pause.md)). The leader can't tell it from one that has lost power.

## The options

| Option | Why not, or its cost |
|---|---|
| Never end the time in which the node is *away* | After one failover nobody knows what it held. No file that existed would then be freed until an eviction, and each waiting deletion takes kilobytes |
| Journal the keys that it held | They cover every file that it had made or used, and aren't known if it never greeted this leader, or the locks were spread |
| Leave its orphans unswept | That misses files that another node unlinks, and holds up deletions that were under way |
| Have each `open` wait for the journal | Every create would pay for a rare fault |
| **Each node lists its open files in the background** | Chosen |

These were weighed on paper. Only the last was built.

## The rule

For `absence_timeout` all that the node may have open is kept, as before. After that its list is kept, with no limit (the feature `open_files`). The list has:

- each file that two looks, a second apart, both found open. Files that are written and closed at once are never listed;
- each open file that the node has made an orphan, sent just ahead of the commit that does so. So a synced file that it has unlinked is always listed. One that another node waits to free goes with the next commit or look;
- for a mount, the narrowest ranges of [its kernel's list](../../crates/format/src/kernel_files.rs), up to 65,536 inode numbers. That list is durable before an `open` for reading returns, but spans the volume during a walk.

The list is dropped when the node is evicted, or once it has *ended*:

- It is back, and has locked its files anew; or it has been told of its fence, and `absence_timeout` has passed.
- A node has joined under its name while it was silent. A mount's name is its host and mount point.
- Its kernel has closed its connection. Otherwise every killed Python program would keep its temporary files for ever. A node that hangs up by itself says so first. A reset counts only for a node with no warden, since a firewall can send one.

## What is left

A file is kept only for `absence_timeout` if it was opened in the last two seconds before the silence, *and* another node deletes it, *and* it was opened by the library, for writing only, or in the middle of a long walk. To close that, each `open` would have to wait for the journal.

A program that links the library also has only `absence_timeout` if a firewall resets its connection and then keeps it cut off. The leader can't tell that reset from its kernel's.

## The cost

- A machine that never returns keeps those files' space until it is evicted. `shoal status` names it. The figure beside it is the size of all nameless files, which the totals have already, so it includes those that live nodes have open.
- A file that such a node had open can't be moved off a disk, or released, until then.
- A node writes one small record a second at most while its long-lived files change, and one with each commit that has a new open orphan.

## What the full suite then found

- **The simulator sent a reset through a partition.** In `they_are_freed_once_it_has_mounted_again_or_is_evicted` the leader got `BrokenPipe` 10 ms after the node had been cut off and lost power. It took the process for ended, and freed the files. No reset can cross a cut, so such a write now fails with `TimedOut`. It fails at the same moment as before, and no draw or timer has changed.
- `sim/space.rs` expected a machine without power to lose its open file. Under one seed a reset happened to arrive, and under the next none did. It now cuts the machine off, sees the file kept, and evicts.
- `a_file_that_was_freed_behind_a_fence_fails_every_call_and_no_other_does` waited for the time to run out. An evicted node exits, and this one must come back. So the test sees the files kept, and frees them by a second mount in the node's name.
- `a_directory_that_a_lost_node_moved_into_a_tree_is_counted_by_another` needed a commit to beat the relabelling. Once the draws had shifted, the commit came 0.6 ms late, and nothing was left to adopt. A paused node now holds one of the files until the mover is dead.

**Tests.** `sim/absences.rs`; `unnamed-file-of-a-silent-machine`, `absent-machines-files-outlast-a-failover`.

`a_deletion_in_many_steps_is_finished_by_another_node` likewise expected a machine without power to lose its 300 open files. It now sees them kept, and evicts.
