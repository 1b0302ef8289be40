# F115: an unseen caller's unlock was refused

**Found by** a review of the code.

**How it showed.** Through a descriptor that only appends, an unlock gave `ENOLCK` after another node's append, and the lock stayed. A lock from the end of a file that had been empty covered all of it.

**Cause.** Unlocks were doubted like locks, and a range of the whole file never was.

**Fix.** An unlock frees the range that the kernel gave. A lock on the whole file is in doubt if the kernel takes the file for empty, and it isn't (`fuse/mounted/lock_ranges.rs`).

**Test.** The trial `unseen-unlock-is-refused`.

**Cost.** In that case a plain lock on the whole file gets `ENOLCK` once, since it looks the same. At first that refusal lasted, as an independent test found (`unseen-lock-of-a-whole-log-is-refused`).
