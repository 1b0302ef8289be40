# H25: a clock at 1970 locked a machine out

**How it showed.** On a machine that had started with a flat battery, every command said that the other end lacked the cluster's keys. On a store's machine that stopped the cluster.

**Cause.** The certificates are good from 1975 to 4096, and both ends checked that against their own clocks.

**Fix.** TLS is given the machine's time clamped to the years 2026 to 4000. That mends keys that exist already, which making new ones start earlier would not.

**Test.** The trial `clock-at-1970`.

**Cost.** None.

An independent check read the fix, and found nothing. It ran nothing for it.
