# F211: a search misses files in a user namespace

This is open, and no fix has been tried.

**How it showed.** An independent test of clients found it. Root of a rootless container got no hit for a tag that `getfattr -R` finds.

**Cause, from reading.** `Asker::caller` drops the capabilities of another user namespace, though the kernel grants them over its owners.

**What is left to try.** Give a search the ranges of ids that `Thread::powers` has for changes.

**Tests.** `search-misses-files-in-a-user-namespace`.
