# F118: a limit on processes ended a mount, or left stale answers

**How it showed.** An independent test of clients found it. For a second a user could start no thread. Their mount died, Python aborted, or `FIONREAD` and `getcwd` stayed wrong.

**Cause.** The runtime's pool panics if it has no thread and can start none. A look at a file needs a new thread, and was taken as done without one.

**Fix.** Blocking work has a pool that always keeps one thread (`env/pool.rs`). A look waits until it can start its thread. Hosts' names are resolved in that pool too.

**Tests.** The trials `process-limit-*`.

**Cost.** One more idle thread in each process. While the limit lasts, changes on other nodes that this one must look at wait.

**An independent test of the fix** found that the runtimes for searches and for S3 were still built at first use, which panics at the limit.
A thread for searches is now started by a call that can fail, and until then the bulk thread does its work (`env/real.rs`). Those for S3 start with the node, which costs one that has a bucket four idle threads.
