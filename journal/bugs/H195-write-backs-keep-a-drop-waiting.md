# H195: direct reads into a mapping and frequent write-backs kept other nodes from the file

**How it showed.** An independent tester of the fix of [L13](L13-read-into-mapping.md) found it. One process read directly into its mapping every millisecond, and another synced the file every five. Another node's read waited up to 13 s, with a lease of 15, and one sync failed.

**Cause,** by reading. A drop waits 100 ms after each write-back, for the kernel to make cleaned pages dirty again ([W80](W80-touched-pages.md)). Each sync starts that anew. And the reader has all its pages, so it never faults, and can't be held back.

**Fix.** While a drop waits for pages to settle, the calls that write them back make way: a `close`, `read` or sync of that file returns only once the drop has had its chance (`make_way` in `fuse/fillers.rs`). So their callers can't begin the wait anew. A shorter wait would risk the reads that it protects.

With that alone the trial failed once in eight runs, beside other work on the disk. Each read looked like the last, so its pages stayed watched. Reads are now told apart by their thread's count (`fuse/direct_reads.rs`).
With the source's disk kept busy, the other node then waited 0.2 to 0.7 s in seven runs. Without the count it waited 0.1 to over 5 s in eleven.

**It is open,** by reading, for slow reads that hardly pause, since the drop still needs a look that falls between two of them.
`sync_file_range` sends no request that could be held, and a `write` isn't held. The drop can cross the next read, and fail a sync.

**Test.** The trial `read-behind-direct-reads-and-closes`. It failed in both runs without the fix, and may still fail.

**Cost.** Such a call waits up to 400 ms.
