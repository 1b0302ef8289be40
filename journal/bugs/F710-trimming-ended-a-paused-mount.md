# F710: trimming a file cost a paused node its own work

**Found by** a search for [F305's mistake](F305-staging-ended-a-paused-mount.md) elsewhere.

**How it showed.** A node truncated a large file and synced that, appended to another, and was paused. Another node read the first file. The append and the mount were lost.

**Cause.** The rest of a truncated file is freed in the background, and those steps counted as changes under the lock that was taken.

**Fix.** None yet. They could be undone, as staging is.

**Test.** `trimming-ends-a-paused-mount`.

[A patch](../patches/F710.patch) has a fix, and has never been compiled.
