# L27: a helping server's bad `Shard::end` made every leader panic

**How it showed.** A merge whose last shard ended at the highest inode number was journalled. Each leader then overflowed as it cut that shard.

**Cause.** The journal judged a merge's keys, ledger and space, and took its other numbers on trust.

**Fix.** The journal refuses a shard that starts or ends beyond the inodes that were given out, or whose sizes couldn't be added up. The leader also refuses a helping server's shard that ends too *early*, since readers would miss its last files. The helping server is then fenced, and the job done again.

**Test.** `a_merge_whose_last_shard_ends_beyond_all_inodes_is_refused` in `hostile/records.rs`.

**Cost.** None. A volume whose journal already has such a record is refused rather than crashing its servers.
