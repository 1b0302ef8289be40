# H163: a value that an earlier build had taken locked its cluster's directory

**How it showed.** An independent tester of the latest fixes found it. With `absence_timeout=10years` in `cluster.toml`, `check` and `up` failed, even with another value.

**Cause.** The fix of [H55](H55-setting-that-is-gone.md) dropped one name, and held every other saved setting to the present rules.

**Fix.** Any saved setting that is now refused is dropped.

**Test.** The trial `setting-that-is-now-refused`.

**Cost.** None.
