# W44: Python's `Mount.write` made its file in another `Mount`'s directory

**How it showed.** An independent tester of the clients found it. One thread was writing while another closed the `Mount` and opened the next. The write succeeded, in the second one's directory.

**Cause.** Calls go by the number of a descriptor. `close` freed that number, and the next `Mount` got it.

**Fix.** Each call holds the descriptor, which is closed when the last has ended (`python/shoal/_mount.py`). A call that `close` has overtaken raises, since the sync may not cover it.

**Test.** `test_a_write_that_a_close_overtakes_fails_and_goes_nowhere_else`, seen to fail.

**Cost.** None.
