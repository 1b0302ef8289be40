# F211: a search missed files in a user namespace

**How it showed.** An independent test of clients found it. Root of a rootless container got no hit for a tag that `getfattr -R` finds.

**The cause.** `Asker::caller` dropped the capabilities of another user namespace, though the kernel grants them over its owners.

**The fix.** A caller carries its namespace's ranges of ids, and may read or enter what has both its owner and its group in those. Searches, `du`, `changes` and `paths` all judge by that one function.

**Test.** `search-misses-files-in-a-user-namespace`.

**The cost.** Two more files of `/proc` are read for such a caller.
