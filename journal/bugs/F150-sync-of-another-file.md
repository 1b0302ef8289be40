# F150: a sync of one file doesn't save stores to another's mapping (open)

Found by an independent reading of the documents. `promises.md` says that any sync covers everything done earlier through that mount, and `posix.md` that a store needs a sync of its own file.

**How it shows.** A program stores to a mapping, calls `fsync` on another file, and its node is killed. The store is gone.

**Cause.** Only `syncfs` has all files' pages written back.

**A fix** would do so at each sync. It must take care with `msync`, which holds its own twin's lock, and must report another file's failed write-back. None has been tried.

**Test.** `sync-of-another-file-misses-a-store` is expected to fail.
