# F402: a snapshot kept damage that had passed

Found by an independent test of repairs.

**How it showed.** A snapshot that was made while a leaf read wrongly gave `EIO` for ever, and `check --snapshots` called it clean. Backups then failed.

**Cause.** The image has the shards' lists of damage, and readers obeyed them. Only a merge takes a block off such a list, and an image is never merged. The checker read the blocks, and ignored the lists.

**Fix.** Readers take the image through `Catalog::retrying_damage`. Dropping the list would have given old values, since the changes to those keys are in kept runs, or in a page of an earlier middle level. So the shard is cut at the damage's borders, and each piece gets its own merge point and middle level. `prune` and the accounting of space try the blocks too. The checker lists whatever a reader still refuses: keys that were given up, and those under two damaged middle levels at once. Older snapshots are mended too.

**Test.** The trials `snapshot-keeps-passing-damage` and `backups-fail-after-passing-damage`, and `a_snapshot_that_was_made_meanwhile_has_all_its_files_once_the_block_reads_right`.

**Cost.** None that was measured.
