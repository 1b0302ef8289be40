# H201: a sync can fail needlessly after a direct read into a file that the node can't open

**How it showed.** A test of the fix of [L193](L193-read-into-an-unreadable-file.md), by its author. On a user's mount one thread filled a mapping of a file of mode 0200, and another then mapped the file. The sync gave `EIO`, and nothing was lost.

**Cause.** That fix knows only to within 350 ms when a thread last ended a read, and not what it read.

**It is open.** The fix is kept, since L193 lost data silently. `FUSE_NOTIFY_RETRIEVE` would mend both, once `fuser` passes its answer on.

**Test.** The trial `users-mmap-after-a-read-into-an-unreadable-file`, which is expected to fail.
