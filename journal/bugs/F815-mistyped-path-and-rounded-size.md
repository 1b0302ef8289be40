# F815: a mistyped path became a tag, and a size was rounded

**How it showed.** An independent test of searches found it. `mnoth=1/a.nc` was set as a tag, and `@size>=1.1K` matched 1,126 bytes.

**Cause.** A word was doubted only beside a name with the same key. Sizes were cut to whole bytes.

**Fix.** A word is doubted too if any `key=value` directory holds the rest of its path. Sizes compare exactly.

**Tests.** `mistyped-path-taken-for-a-tag`, `size-with-a-fraction-is-rounded`.

**Cost.** None.
