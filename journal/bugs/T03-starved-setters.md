# T3: the test of starved setters without a lease failed now and then

**How it showed.** Never in 120 runs alone, but in three of six beside a real-time hog: the starved thread found that it had the warden's priority, not its own.

**Cause.** The test's, by reading. The thread looked at its priority once, at its end. The warden lends priority to a runnable setter at each lapse of the lease, so that look could fall within a later loan.

**Fix.** The thread must have its own priority back within a second and a half, which is the longest loan and some slack. One that is never taken back still fails.

**Cost.** None.

An independent check read the changed test. It still fails if a loan is never taken back.
