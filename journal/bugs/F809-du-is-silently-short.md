# F809: a user's `shoal du` was short without a word

**Found by** a review of the code.

**Cause.** The node skipped the directories that its caller couldn't enter, and its answer had no place to say so.

**Fix.** It counts them. The command prints their number on standard error, and Python warns. The exit code stays 0, since the manual of 0.2.0 calls such a count a success.

**Test.** `du-is-silently-short`.

**Cost.** Where other mounts cover names, each directory's inode is read once more.
