# S26: any unseen user's `mknod` crashed the node

**How it showed.** An independent check of the promises found it: in the profile `unseen`, nodes died without a word, and lost their unsynced changes. One `mknod` of a regular file was enough.

**Cause.** [The fix of H31](H31-mknod-by-an-unseen-caller.md) woke a task from a thread that had closed all its descriptors. If the runtime is idle, that writes to one of them, and it panics when the write fails.
That fix's tests kept the runtime busy, or ran on a build that survives a thread's panic.

**Fix.** The thread tells one that has its descriptors (`fuse/marks.rs`). No other such thread wakes a task, and `fuse/outside.rs` now says that none may.

**Test.** The trial `unseen-mknod-on-an-idle-node`, seen to fail three times in three on a release build. A debug build survives without the fix, but `strace` showed its failed writes, and none with the fix.

**Cost.** One more thread for a moment.
