# H13: `not` by itself read every inode number ever given out

**How it showed.** A search took 18 s to find the one file of a volume that had once held 105 million.

**Cause.** With nothing in the index to name candidates, every number was looked up.

**Fix.** After a thousand numbers with no hit, the search asks the tree where the next inode is, and leaps there (`node/search/gaps.rs`).

**Test.** `searches::not_by_itself_leaps_over_the_numbers_of_deleted_files` in the simulation, which fails without the fix.

**Cost.** Such a search first has its own node commit, and makes one more call for each batch that has few hits.

**An independent check** read the fix, and found no way to break it.
