# F632: a removal called sound data damaged

**Found by** an independent test of disks, which saw `data_damaged` in a log once.

**How it showed.** Files were deleted while a node was reading their data off a slow disk that was leaving. The node logged them as damaged. No data was harmed, and the status stayed right.

**Cause.** The mover reads with no lock, so the sectors had been freed and discarded by then. It logged any failed read.

**Wrong guess.** We first suspected sectors that were yet to be written. Two trials of that passed without the fix.

**Fix.** The mover only tells the leader, which logs the file if it still has that sector, and the sector still reads wrong.

**Test.** `removal-calls-sound-data-damaged`.
