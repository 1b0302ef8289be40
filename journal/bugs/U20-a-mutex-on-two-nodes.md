# U20: a mutex in a file that two nodes map never wakes its waiter (open)

**How it shows.** LMDB hangs if two nodes share its lock file. A review noted that this had no test. With a plain shared `pthread` mutex, the waiter on one mount still slept five seconds after the unlock on the other. On one mount it woke.

**Cause.** The kernel finds a futex's waiters by its own inode, and tells the file system of neither the wait nor the wake.

**Fix.** None is known. Refusing shared mappings on a second node would fail SQLite's WAL mode, which works.

**Test.** The trial `shared-mutex-never-wakes` is expected to fail.
