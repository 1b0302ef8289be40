# W16: a search called a sound page damaged

**How it showed.** With freed space reused at once, a search exited with 1 and logged damage that the checker didn't find.

**Cause.** A pointer that failed in two views was taken for damage. But a merge can write an equal page to the same address, and that can be freed and reused in its turn.

**Fix.** A page is blamed only if its shards had the same versions in both views, so that it was in use all the while. A block of the index is blamed only if each segment that was being read is in the same sorted file in both snapshots, which name that file by its commits and tier.
A segment can come back only in another file.

**Test.** `searches::a_page_that_fails_twice_is_not_called_damaged_if_its_shard_has_changed_between` in the simulation, which fails without the fix. So does `returning_blocks::`, for the index.

**Cost.** Real damage in a shard that is merged between every two attempts gives 75, and not 1, until one pair agrees. Protocol 11: a snapshot has a few more bytes for each body.

**What else was tried.** Reading the index block once more, after the new snapshot. An independent check showed that this only narrows the race: the block can be reused again before that read.
One number that rises whenever any segment is freed was rejected, since under steady compaction real damage would never be reported.

An independent check read the change to `returning_blocks::`. It is as strict as when it was expected to fail: the seeds, the steps and the demand are the same, and the nodes leave only afterwards.
