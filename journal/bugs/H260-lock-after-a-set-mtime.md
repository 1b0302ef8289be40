# H260: a lock can outlast its `close` after a set `mtime` (open)

**How it shows.** An independent attack on a fix of W141 found it. A program stores to a mapping of a file that the node can't open, sets the `mtime`, and closes the file at once. In 3 rounds of about 10,000 on a busy machine, its `flock` or lease was still there. The next lock gave `EAGAIN`, or the program got `SIGIO`.

**Cause.** The node writes the stores back through a copy of the program's descriptor, and answers before it closes that. The copy can then be the last reference to the open file.

**Not built.** Closing the copy before the answer may deadlock on kernels whose flush takes the inode's lock. The program's own flush could wait for the copy. The fix of W141 stays, since without it such a file's `mtime` was silently wrong every time.

**Test.** The trial `lock-after-a-set-mtime` delays the node's `close`, and is expected to fail.
