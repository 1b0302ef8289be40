# L1: one failed flush at a store later ruined the volume

**How it showed.** A store's `fdatasync` failed once, and the store stopped, as it should. After a restart syncs succeeded and the checker was clean. After the host's next boot the volume was refused, or the store never started again.

**Cause.** Linux marks the pages of a failed write-back clean, and keeps them. The next store read them as if they were on the disk: a batch of the journal, or its own count of flushes. Everything later was built on bytes that were only in memory.

**Fix.** A store believes nothing that was cached before it started (`store/medium/cache.rs`). It syncs each chunk or block device as it opens it, and drops its pages. A page that the kernel won't drop, because another program has it mapped, is written again.
The checker drops the cache too. Doing this only after a failure was rejected: a failing disk can't be relied on to record one.

**Test.** The trials `failed-flush` and `failed-flush-and-reboot`. `media.rs` in the store's tests has the mapped page and the block device.

**Cost.** A store that restarts has a cold cache. Before Linux 6.5 the pages that stayed can't be counted, so one that another program has mapped is still believed.

An independent check read the fix, and found no hole beyond the one above. It ran nothing for it.
