# F113: a job with 32 MiB of memory was killed for storing to a mapping

**Found by** an independent test of rights.

**How it showed.** It stored to each page of a file of 200 MiB. On ext4 it is only slowed.

**Cause.** The node holds each page that was written back until it has been tested for pins. Such a page can't be reclaimed, is charged to the job, and nothing bounded how many there were.

**Fix.** While a mount has over 512 KiB of untested pages, faults wait for a test of the file that has the most, for 250 ms at most (`Pins::thin_out`). At first the bound was for each file, and a job with many files was still killed.
Then it was 8 MiB, and a job with 6 was. A file is now also tested as soon as a write-back takes it over the bound. We had guessed that reclaim would give up before any test could end, but it doesn't.

**Test.** The trials `limited-job-is-killed-for-its-stores`, `limited-job-is-killed-for-many-mappings` and `tiny-job-is-killed-for-its-stores`.

**Cost.** A program that stores to many pages waits for those tests. Storing to each page of 100 MiB and syncing took 0.7 s with either bound.
