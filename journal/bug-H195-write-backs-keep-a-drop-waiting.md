# H195: direct reads into a mapping and frequent write-backs keep other nodes from the file

**How it showed.** An independent tester of the fix of [L13](bug-L13-read-into-mapping.md) found it. One process read directly into its mapping every millisecond, and another synced the file every five. Another node's read waited up to 13 s, with a lease of 15, and one sync failed.

**Cause,** by reading. A drop waits 100 ms after each write-back, for the kernel to make cleaned pages dirty again ([W80](bug-W80-touched-pages.md)). Each sync starts that anew. And the reader has all its pages, so it never faults, and can't be held back.

**It is open,** and no fix was tried. A shorter wait would risk the reads that it protects.

Since [L194](bug-L194-long-read-into-holes.md) such syncs pause, and the other node waited 0.7 s at most in four runs. A `close` writes back too, and still keeps it out.
Once the drop does go ahead, it can cross the next read and fail a sync. That is L13, and did so in 4 runs of 6 both before and after L194.

**Test.** The trial `read-behind-direct-reads-and-closes`, which is expected to fail.
