# F156: reads into mappings stall for a lease beside `munmap` (a limit)

**Found by** an independent test of the mount, which saw stalls of one or two leases with no fault.

**How it showed.** Two nodes have two files mapped. On each, three threads of one program read into those mappings, and map them anew. Once in 15 s all six stood still for 3.6 to 3.9 s, and then went on. No call failed.
It didn't show with one file, with one node, or with processes in place of threads.

**Cause,** from the kernel's stacks. A read has pinned some pages, and needs its address space for the next. `munmap` is waiting for that too, behind a fault that is waiting for the other node.
The other node is waiting for ours, whose drop is waiting for those pins. That wait ends early only for a read that has reached the node, and this one hasn't. So it takes its whole bound, a lease.

**Not changed.** The wait could also end early beside any slow fault. But faults are often slow for other reasons, and each early end leaves a read from another file system to be merged late, which is [K6](L600-watches-that-end.md).
That would trade a bounded wait for a wrong answer. The manual promises a lease at most, and now names this case.

**Tests.** None: it breaks no promise.
