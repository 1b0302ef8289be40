# F101: a page of one file turned up in another

**Found by** independent tests of rights and of the mount.

**How it showed.** A job with a memory limit stored to root's private file and ended. Another user's mapping then showed one of its pages, and a store there saved it over synced bytes. A stall of the store for 4 s did the same.

**Cause.** A test for pinned pages timed out, but its process went on, and its faults now passed for a program's. The twin was taken back while one was under way, and lent to the next file with that page in it.

**Fix.** A twin that has had a fault is never lent again (`fuse/pages/twins.rs`). Its file keeps it until its faults have been answered, and later requests fail. Its backing id is closed and its name dropped, and its number is free only once the kernel has forgotten the inode (`hidden.rs`).
A tester that times out is killed, and its reads fail until it has gone (`pinned/testing.rs`).

**Test.** The trials `limited-jobs-page-in-anothers-file` and `page-of-another-file-in-a-mapping`. `retired-twins-are-freed` shows that twins don't pile up.

**Cost.** A new twin for each file that has been mapped and touched: a lookup, an open and a release on the hidden mount.

**Wrong guesses.** Numbers that are never used again wouldn't do. The warden that a sentinel starts finds the twins by trying numbers, and would stop at the first long gap.
