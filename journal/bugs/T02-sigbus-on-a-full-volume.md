# T2: the test of `SIGBUS` on a full volume failed once

**How it showed.** `on_a_full_volume_a_mapped_hole_is_refused_and_other_stores_are_kept` failed once under heavy load. With a sleep after its filling it failed in 3 runs of 15: the store to the hole was kept, and not refused.

**The cause.** The test's own. It took the first `ENOSPC` for a volume that stays full. But the filler's runs, and a helping server's grant, come back moments later, and then there rightly is a sector for the hole.

**The fix.** The test syncs, waits for the backlog to drain and fills again, until two rounds in a row add nothing. What it demands afterwards is unchanged.

**The cost.** None.

An independent check ran the new test 38 times at a load of about 90, 14 of them with a sleep of 1.5 or 6 s after the filling. It passed each time.

**A second cause.** It failed once more, and a copy of it did in 4 runs of 24, as often before the fix of L29 as after. The filler can run out of space for its commits while its node still has sectors for data, and then too the hole rightly gets one.
So the test now first reads the holes of another mapping until that is refused, which sets those sectors aside. The copy then passed 40 times of 40.
An independent check read that change. It adds a step and a demand, and every former demand stands.
