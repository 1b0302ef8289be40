# F421: a repair ends every follower (open)

Found by an independent test of the operator's tools.

**How it showed.** `changes --follow` of a sound directory went on beside a damaged leaf, and ended with `EIO` once `shoal repair` had mended it.

**Cause.** A round compares a state that has the damage with one that hasn't. What those keys held can't be read, so nothing says whether their files were beneath the followed directory. [F404](F404-a-give-up-hides-a-change.md)'s fix fails such a comparison.

**A fix** would keep the last state before the damage, or take the repair's report for the list. None has been tried.

**Test.** `repair-ends-a-follower` is expected to fail.
