# F113: a job with 32 MiB of memory was killed for storing to a mapping

**Found by** an independent test of rights.

**How it showed.** It stored to each page of a file of 200 MiB. On ext4 it is only slowed.

**Cause.** The node holds each page that was written back until it has been tested for pins. Such a page can't be reclaimed, is charged to the job, and nothing bounded how many there were.

**Fix.** While a file has over 8 MiB of untested pages, its faults wait for a test, for 250 ms at most (`Pins::thin_out`). The bound is for each file, so a job with less memory, or with many such files, can still be killed.

**Test.** The trial `limited-job-is-killed-for-its-stores`.

**Cost.** A program that stores to many pages waits for those tests. That wasn't measured.
