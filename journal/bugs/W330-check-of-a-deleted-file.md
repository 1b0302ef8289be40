# W330: `shoal check` called a volume damaged for data that had been deleted

**How it showed.** A user reported it, and an independent tester of the operator's tools found how to repeat it. The runbook's cure for a damaged sector is to delete its file, stop the cluster and check again. If the file was large or still open, the check exited with 1, and named an inode that `find` couldn't find.

**Cause.** Space is freed in the background, and stopping doesn't wait for that. The checker held every sector against its checksum, even one that only waited to be freed.

**Fix.** A wrong checksum doesn't count in a file that has no name, or past the end of one whose truncation is still being carried out. All else about such a sector is checked as before.

**Cost.** The disk doesn't say whether a program still has a nameless file open. If one has, on a node that outlasts the servers' stop, the checker says nothing of rot in that file until it is given a name. Reading it gives `EIO`, as ever.

**Test.** `a_flipped_bit_counts_only_in_what_was_neither_deleted_nor_cut_off` in `crates/check/tests/check/blocks.rs`, which fails without the fix.
