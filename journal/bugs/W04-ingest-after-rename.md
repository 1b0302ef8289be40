# W4: `Node.ingest` wrote into a directory that had been renamed away

**How it showed.** Another node renamed `incoming` to `done`. Files that were given afterwards as `incoming/N` appeared in `done`.

**Cause.** The ingest kept the last directory's inode for as long as files kept coming.

**Fix.** Each file's path is followed (`python/src/joined.rs`). That goes by cached names, so it needs no message unless another node has changed one.

**Test.** The trial `ingest-after-rename`.

**Cost.** A look into the node's cache for each directory of each path. It wasn't timed.

**An independent check** read the fix, and found no way to break it.
