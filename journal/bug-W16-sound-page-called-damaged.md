# W16: a search called a sound page damaged

**How it showed.** With freed space reused at once, a search exited with 1 and logged damage that the checker didn't find.

**Cause.** A pointer that failed in two views was taken for damage. But a merge can write an equal page to the same address, and that can be freed and reused in its turn.

**Fix.** A page is blamed only if its shards had the same versions in both views, so that it was in use all the while. A block of the index is read once more, after the new snapshot, before it is blamed.

**Test.** `searches::a_page_that_fails_twice_is_not_called_damaged_if_its_shard_has_changed_between` in the simulation, which fails without the fix. The second read of an index block has no test.

**Cost.** Real damage in a shard that is merged between every two attempts gives 75, and not 1, until one pair agrees.

**What is left.** An independent check showed that the second read only narrows the race. If an index block comes back equal, and is reused again before that read, the search still exits with 1. No answer is wrong.
`sim/returning_blocks.rs` shows it, and is expected to fail. No mend was tried, since it takes a change of protocol: a snapshot could carry a number that rises whenever a segment is freed.
