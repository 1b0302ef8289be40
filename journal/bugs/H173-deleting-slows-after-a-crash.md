# H173: a minute after a crash, deleting from a full volume nearly stopped (open: the likely cause is narrowed)

**How it showed.** An independent check of the promises found it, in the profile `more_names` with seed 535976, on two builds. For two or three minutes a node deleted a few files a second, while the leader refused it space 4,000 times a second. No call failed, and the volume was emptied in the end.

**Cause,** by reading. The files deleted in the first minute are [kept for the dead nodes](L28-unnamed-files-behind-a-fence.md). Then thousands of jobs free them at once (`REAPS_AT_ONCE` in `node/orphans.rs`), and each asks for space by itself, so a program's `unlink` is one among thousands.

**The fix.** Such jobs take turns: one at a time may ask for space, and the next first tries with what is left (`chores_turn` in `node/txn/op.rs`). So a program's call has one rival.

**Tests.** The trial `unlink-among-many-reaps` has 2,000 jobs begin at once on a full volume, and counts the leader's refusals. Before the fix there were 795 and 4,534 in two runs of seven, and under ten in the rest. With it there were 18 at most, until one run had 261, where the trial allows 200. That wasn't traced, so the trial is listed as an expected failure too.
That confirms the storm of requests, but no simpler script has shown the slow deletions themselves. The trial `deleting-slows-after-a-crash` repeats the run that did, though it never showed them again. With the fix it had 4 refusals, but took 383 s on a very busy machine. So it is still listed.
