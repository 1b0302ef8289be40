# F150: a sync of one file didn't save stores to another's mapping

**Found by** an independent reading of the documents. `promises.md` said that any sync covers everything done earlier through that mount, and `posix.md` that a store needs a sync of its own file.

**How it showed.** A program stored to a mapping, called `fsync` on another file, and its node was killed. The store was gone.

**Cause.** Only `syncfs` had all files' pages written back.

**Fix.** Every sync does so, and `msync` too (`Mounted::collect_all`). A write-back takes no twin's lock, so an `msync` may wait for another file's. Any write-back that fails already fails the next sync of each descriptor.
The same review found that a sync succeeded if the node had no descriptor left for reaching a twin. It now fails.

**Test.** `sync-of-another-file-misses-a-store`, for five kinds of sync.

**Cost.** A sync waits for up to 16 MiB of other programs' stores, and makes a few system calls for each file that is mapped through `O_RDWR` and has pages.
On a crowded machine an `fsync` took 5 ms beside none or one such file, 12 ms beside 100, and 58 ms beside 900.
