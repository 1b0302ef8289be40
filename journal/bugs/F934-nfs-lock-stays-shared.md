# F934: an NFS client's exclusive lock stays shared (open)

**Found by** an independent test of the exports, in 2 of 152 random sequences of locks.

**How it showed.** A client locked a byte exclusively, the whole file shared, and the byte exclusively again. A node then got a shared lock on that byte.

**Cause.** The gateway's lock in the kernel stays shared. By inference, Ganesha 4.3 still has the first lock in its list, and so asks for nothing.

**Why it stays.** No request reaches Shoal. The same script fails on ext4 that is exported in the same way.

**Tests.** `nfs-lock-stays-shared` is expected to fail.
