# F115: an unseen caller's unlock was refused

**Found by** a review of the code.

**How it showed.** Through a descriptor that only appends, an unlock gave `ENOLCK` after another node's append, and the lock stayed. A lock from the end of a file that had been empty covered all of it.

**Cause.** Unlocks were doubted like locks, and a range of the whole file never was.

**Fix.** An unlock frees the range that the kernel gave (`fuse/mounted/lock_ranges.rs`).

**A fix that was undone.** A lock on the whole file was doubted if the kernel took the file for empty. A plain lock looks the same, and got `ENOLCK`: `unseen-lock-of-a-whole-log-is-refused` and `lock-through-a-passed-appender` showed that. So the lock from the end is still misplaced.

**Test.** The trial `unseen-unlock-is-refused` has both halves, and is expected to fail for the second.
