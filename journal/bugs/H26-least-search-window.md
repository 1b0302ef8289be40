# H26: with `search_window_bytes=16`, searches for ranges stalled

**How it showed.** The check of the promises gave up on them after minutes.

**Cause.** Each pass reads the whole range, and keeps the files that fit the window. This one held a single file, so the time went by the square of their number.

**Fix.** Whatever the setting, a window may double at every other pass, from 16 bytes up to 1 MiB. Refusing small values was rejected, since they are how the tests reach a second pass.

**Test.** `the_least_window_does_not_cost_a_pass_for_each_file` in `tags/tests/index/queries.rs`. Without the fix it takes 42,000 reads, where one pass takes 14.

**Cost.** A range that takes many passes may use up to 1 MiB, though the setting is less.
