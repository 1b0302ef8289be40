# F122: a `chmod` by path and a `rename` of that path both succeeded (the test was wrong)

**How it showed.** `the_third_quarter_of_all_pairs_of_changes` failed once. Root closed a directory by its path while its owner moved it. With the `chmod` first the `rename` gives `EACCES`, and with the `rename` first the `chmod` gives `ENOENT`. Both succeeded.

**Cause.** `chmod` follows its path, and then changes what it has found, with no lock in between. A `rename` can come there on any file system. On tmpfs, with no Shoal, both succeeded in 8,798 of 20,000 such races.

**Fix.** The test allows that third ending for this one pair, and only if the times of change show that the `chmod` came last. So it still fails a `rename` that is let through after the `chmod`.

**Test.** `a_rename_can_come_between_the_path_of_a_chmod_and_its_change` forces both orders, and shows that the times tell them apart.
