# F203: `@mtime` missed a busy directory

**How we knew.** An independent test of the core found it. A search by time now and then left out a directory that several nodes were writing.

**The cause.** The index of runs kept only the newest run for each stamp, since stamps were once read only under a lock. Searches have since come to read them in a view, which can be older than that run.

**The fix.** The shortcut is deleted. A reader is still told only of the newest run within its view.

**Tests.** The trial `search-misses-a-busy-directory`, and a unit test in `server/view/run_index.rs`.

**The cost.** The server looks at every unmerged stamp of a busy directory for each grant of it. That wasn't measured.
