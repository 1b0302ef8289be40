# T952: the volume with every kind of state had no stamps

**Found by** a run of the e2e tests on crowded cores.

**How it showed.** `a_volume_with_every_kind_of_state_is_clean_reads_as_it_did_and_can_be_changed` failed once, in the check that its volume is worth testing.

**Cause,** by reading. Three nodes each made 40 files in one directory, which was meant to make that busy. But that takes two of them waiting for it at the same moment, and on crowded cores they can run one after another. It didn't happen again in 40 tries.

**Fix.** `volumes/make` has them make more until the leader's mark `directory_busy` has risen. The test's checks are as they were.

**Cost.** None.
