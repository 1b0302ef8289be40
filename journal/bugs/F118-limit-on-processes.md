# F118: a limit on processes ended a mount, or left stale answers

**How it showed.** An independent test of clients found it. For a second a user could start no thread. Their mount died, Python aborted, or `FIONREAD` and `getcwd` stayed wrong.

**Cause.** The runtime's pool panics if it has no thread and can start none. A look at a file needs a new thread, and was taken as done without one.

**Fix.** Blocking work has a pool that always keeps one thread (`env/pool.rs`). A look waits until it can start its thread. By reading, resolving a host's name still uses the runtime's pool.

**Tests.** The five trials `process-limit-*`.

**Cost.** One more idle thread in each process. While the limit lasts, changes on other nodes that this one must look at wait.

**An independent test of the fix** found that the runtimes for searches and for S3 are still built at first use, which panics at the limit. That is open.
