# L170: a flush could skip a write that had been dropped

**How it showed.** An independent tester of the core found it by reading. It has never been seen on real processes.

**Cause.** A volume counts its writes, and leaves a disk out of a flush if the count hasn't moved. A write was counted as it began and as it returned. If another thread's flush came just after the first count, and the write was then sent and dropped, the second count never came. The next flush didn't wait for it, so it could land in space that had been handed on.

**Fix.** The second count is also made when the write is dropped (`Writing` in `disk/volume.rs`).

**Test.** `rig::a_flush_covers_a_dropped_write_that_an_earlier_flush_overtook` in `shoal-tree`, which fails without the fix.

**Cost.** None.
