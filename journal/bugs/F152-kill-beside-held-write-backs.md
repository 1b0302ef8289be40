# F152: beside dirty mapped pages, SIGKILL ended no call during an outage

**Found by** an independent test of the core.

**How it showed.** An outage began while 4 MiB of a mapping were dirty. Programs in `stat`, `read`, `readdir`, `statfs` and `fsync`, on other files, outlasted SIGKILL until it was over.

**Cause.** Write-backs that can't be made as the lease closes are held, and every later request waits for them. That wait came before the one that a fatal signal ends.

**Fix.** A fatal signal ends that wait too, for any request, since nothing has begun by then (`Requests::turn`). A dying program must also close its files. So a `close` waits only for its own file's stores, unless it gives up locks.

**Test.** `kill-in-an-outage-beside-dirty-pages`.

**Cost.** None. A program that has locks, or stores of its own that are held, still ends only with the outage.
