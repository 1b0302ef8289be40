# S10: any user's search could get the node fenced

**How it showed.** A range whose bound had 120,000 digits, or sixty searches of 64 conditions each, stopped a node for longer than its lease. Other users' unsynced changes were lost.

**Cause.** Each condition was tried on every uncommitted tag under the node's mutex, and each comparison took the whole bound apart again. First hits were worked out on the thread that renews the lease, and the rest on the one that commits.

**Fix.** A mount's searches have two threads of their own, at ordinary priority: one for first hits, and one for long work (`Lane::Query`). In the library they run in the caller's task.
Under the mutex a search copies at most 16,384 tags or 4,096 inodes; with more it has them committed. A bound is taken apart once, so numbers keep any length. A turn is shorter the more conditions there are.

**Test.** The trials `long-number`, `long-number-in-search` and `many-conditions`.

**Cost.** First hits take two more changes of thread and one more `ioctl`, and no longer have real-time priority, so they are later on a crowded machine. It wasn't timed. One user's heavy searches still slow other searches on that mount.

An independent check ran 42 searches and listings of tags at once, with long bounds, long prefixes, deep nesting and an exponent of 100,000 digits, while long tags were being set. No lease lapsed.
