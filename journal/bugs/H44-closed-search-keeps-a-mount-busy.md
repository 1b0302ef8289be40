# H44: after the fix of W44, a closed Python search kept its mount busy

**How it showed.** An independent tester of that fix found it. `umount` gave `EBUSY` after a search and its `Mount` were both closed, for as long as a variable held the search.

**Cause.** [Since that fix](W44-write-overtaken-by-close.md) a search holds the `Mount`'s directory open, to make its paths. It let go only when it was dropped.

**Fix.** It lets go when it is closed, or has run out of hits (`python/src/search.rs`).

**Test.** `test_a_search_that_is_over_holds_no_descriptor`, seen to fail.

**Cost.** None.
