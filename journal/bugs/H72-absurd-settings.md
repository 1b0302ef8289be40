# H72: absurdly large settings crashed a server as it started

**How it showed.** An independent tester noticed it with `busy_time`, `server_cache_bytes` and `compact_fan_in`.

**The cause.** Most settings had no upper limit. Multiples of them overflowed, and a cache allocated its tables for its whole size at once.

**The fix.** No number may be above 2^40, and no time above a year. The three settings that multiply others are at most a million, and counts of threads at most 1024. Anything more gets one line, and starts nothing. A cache's tables begin at a million pages at most, and grow.

**The test.** `bad_input::bad_usage`, which fails without the fix. Once, a cluster was also started with each setting in turn at 1 TiB, a million or a year, where that is allowed, and wrote, searched and deleted a file.

**The cost.** None.
