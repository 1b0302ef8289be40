# H4: a backlog of 6 s stopped a node for minutes

**How it showed.** Two nodes stored into one mapped file while merging was held. Long after the backlog had gone, writes still waited.

**Cause.** Under pressure each change earns a delay. The write-backs that a recall waits for, and commits, earn it without waiting, so the debt grew without bound. A writer then slept until it was paid, whatever happened meanwhile.

**Fix.** The debt is at most two seconds, and counts only while there is pressure (`node/pacing.rs`). A sleeper wakes when the pressure ends, or when a recall comes to wait for its pages.

**Test.** The trial `stall-after-backlog`.

**Cost.** None seen. The hard limit still stops every writer.

An independent check read the fix, and found no way round it.
