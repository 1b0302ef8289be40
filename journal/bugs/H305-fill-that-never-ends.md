# H305: writers that filled a volume once got no `ENOSPC` in 100 s (open)

**How it showed.** In a full run of the tests, `empty-a-volume-of-small-files` couldn't test: its three writers were still at work after 100 s. They usually need about 30. It kept no logs.

**Cause.** Not found. The machine may only have been slow: most other long trials of that run took 1.2 to 3 times as long as in the run before. 58 more fills took 16 to 29 s each. The fixes of L102, L73, H101 and L220 had just changed how space is granted. An independent tester had also seen a full volume go on taking a few files every ten seconds while merging was held, on builds from before and after those.

**Measured since.** A slow disk is enough to cause it, and no fault of the system was found. It stays open, since that one run can't be examined.
- With the disk in memory and the machine overloaded, 19 fills took 20 to 35 s. Each made about 2,900 flushes, and no call waited a second.
- With 20 ms added to each `fdatasync`, a fill took 52 s, in a build with assertions. With 100 ms it didn't end in 100 s. The writers were then nearly done, and no call had waited over 1.4 s.
- Those fixes aren't the cause. Run side by side, the whole trial took 128, 152, 155 and 174 s before them, and 128, 155, 161 and 169 s after, with as many flushes.

The trial's other limit, 200 s for deleting, is the nearer one on a busy machine. Deleting took 62 to 149 s with two to four times as many runnable threads as cores.

**Test.** The trial `fill-that-never-ends` repeats that fill, prints the status if it fails, and is expected to fail by chance. The first trial is unchanged, so it can fail again.
