# F802: `shoal run` ignored a mount's `sync` option

**Found by** an independent test of the clients.

**How it showed.** Files that had been written on a synchronous mount were lost when its node was killed.

**Cause.** The kernel sees to that option, and a ring passes the kernel by. Only read-only was looked for.

**Fix.** A program that has a Shoal mount with `sync` or `dirsync` gets no permit, and loses its leases when one appears (`fuse/rings/remounts.rs`).

**Test.** `run-ignores-a-synchronous-mount`.

**Left.** A program that already has leases keeps them until its node has seen the remount: at once in its own namespace, and within a second from another.

**An independent test of the fix** found that a program with no leases missed the remount, since its mounts were looked at only while it had some. They now are each second (`idle-run-misses-a-synchronous-remount`).
