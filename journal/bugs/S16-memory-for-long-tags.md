# S16: a search over long tags took hundreds of megabytes

**How it showed.** Four searches of 64 conditions, over files with 64 tags of 1 KiB, took root's node past 500 MiB. A user may have 64 under way.

**Cause.** All the tags that hadn't fitted their inodes were read at once, for 8,192 files.

**Fix.** They are read and judged 1,024 at a time. The same four searches now take the node to 89 MiB. A user's 64 requests are the budget.

**Test.** The trial `memory-for-long-tags`.

**Cost.** More round trips for such files.
