# F302: a backup ended a paused mount

**How we knew.** A review of the code found it. A node stood still for 8 s during a backup of another directory, and lost its unsynced work and its mount.

**The cause.** A snapshot fenced any silent node that might have changes. A tree's quota took its locks, to relabel its files.

**The fix.** Both wait until the node is back or closed, by [the one round of commits](F205-totals-ignored-a-timeout.md). A scheduled snapshot still goes ahead. Relabelling is a chore, which takes no lock from a silent node.

**Tests.** The trial `backup-ends-a-paused-mount`. The scenario in `sim/snapshots.rs` that demanded the fence now demands the wait, no loss, and that no writer is held up.

**The cost.** A snapshot can take up to `absence_timeout`, where it took a lease.

**Still open.** An independent test found that a snapshot still ends a paused node which had made a file in the root directory (`snapshot-ends-a-paused-writer-of-the-root`).
