# H252: a Python program that had begun many searches waited for itself

**How it showed.** An independent tester of the clients found it. A user's program began 100 searches through `shoal.Mount`, and read the last one first. That one was refused for ever.

**Cause.** A mount lets a user have 64 unfinished answers. Each iterator fetches a batch ahead, and so kept its place though nobody was reading it.

**Fix.** When any search of a process is refused, those of its searches whose batch has lain unread for 200 ms break off. They go on after their last hit once they are read, as after any retry (`python/src/batches.rs`). The limit still holds between a user's separate processes.

**Test.** The trial `many-python-searches-begun`, which fails without the fix.
