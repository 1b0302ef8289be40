# F303: removing a disk ended a paused node

**How it showed.** An independent test of disks found it. The mover took the lock on a file that the paused node had appended to.

**Cause.** Its requests counted as a program's.

**Fix.** They are chores, as in [F301](F301-fetching-ahead-ends-a-node.md).

**Tests.** `removal-ends-a-paused-mount`.

**Cost.** A removal waits for a silent node, for up to `absence_timeout`.
