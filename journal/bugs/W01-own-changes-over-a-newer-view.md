# W1: a search laid its node's former changes over a newer view

**How it showed.** A search exited with 0, and missed a file, gave the wrong one, or gave a path that the file never had. It took a slow answer from a server while another node moved the file
and its directory; or a fence just after a commit that was saved but not acknowledged.

**Cause.** A search copied its node's uncommitted inodes and tags, asked for a view, and laid the copy on top. But by then the copy could be the older of the two: committed, and changed again by another node.

**Fix.** Our changes are newer than a view only while we keep their locks (`node/search/own.rs`). Tags are copied only under a lease, so they are true at a moment within the search. Inodes are used only if,
once the view is there, we are the same incarnation, have a lease, and have frozen or finished no commit since we asked. In any doubt the search has its node commit, and lays nothing over any later view.
Always committing first would be simpler, but would cost every search on a writing node a commit.

**Test.** `sim/own_changes.rs` has both cases, and each was seen to fail without its part of the fix. The trials are `stale-own-inode` and `search-across-a-fence`.

**Cost.** A search that crosses one of its node's commits reads a batch twice, and may wait for a commit. So does one on a node that has unsynced changes and no lease.

**An independent check** read the fix, and found no way to break it.
