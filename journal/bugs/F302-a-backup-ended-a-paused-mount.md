# F302: a backup ended a paused mount

**How we knew.** A review of the code found it. A node stood still for 8 s during a backup of another directory, and lost its unsynced work and its mount.

**The cause.** A snapshot fenced any silent node that might have changes. A tree's quota took its locks, to relabel its files.

**The fix.** Both wait until the node is back or closed, by [the one round of commits](F205-totals-ignored-a-timeout.md). A scheduled snapshot still goes ahead. Relabelling is a chore, which takes no lock from a silent node.

**Tests.** The trial `backup-ends-a-paused-mount`. The scenario in `sim/snapshots.rs` that demanded the fence now demands the wait, no loss, and that no writer is held up.

**The cost.** A snapshot can take up to `absence_timeout`, where it took a lease.

## The way to the directory

An independent test found that a snapshot still ended a paused node which had made a file in the root directory. To open its directory, the command has the kernel look up each name and ask for attributes. The node took those for a program's needs.

| Option | Verdict |
|---|---|
| Wait for all nodes, and then open | A busy writer can pause in between, and a backup opens its directory a dozen times. It is kept for a command that the node can't see, as from outside its PID namespace |
| Let the command's requests wait, as chores do | The kernel keeps other programs out of a directory while a lookup there waits |
| **Let them fail, and have the command try again** | Chosen (`fuse/chores.rs`) |

The command declares its thread by reading an attribute, which takes no permission. That covers `snapshot`, `backup`, `du`, `quota`, `changes`, `paths` and `status`. A search is a program's own call.

**Tests.** `snapshot-ends-a-paused-writer-of-the-root`, `chores-spare-a-paused-writer`, `unseen-chores-spare-a-paused-writer`.

**The cost.** A few more calls for each name of the path. `shoal status MOUNT` now waits too if a silent node holds that directory, and names the node. `shoal status` with no mount doesn't.

That second trial once began to fail because `bash` calls `stat` on its working directory as it searches for a command, which `strace` shows. It now has the shell find its commands before the pause, and is otherwise as it was written.
