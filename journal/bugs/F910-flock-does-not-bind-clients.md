# F910: a node's `flock` bound neither NFS nor SMB clients

**Found by** an independent test of the exports.

**How it showed.** A program on a node and one on a client both held an exclusive `flock` on one file.

**Cause.** Both clients send a `flock` as a byte range that covers the file, and the gateway takes an `fcntl` lock. As on Linux, the two kinds don't see each other.

**Fix.** On a gateway's mount, such a range also takes a `flock` lock, first, and gives it up last (`node/file_locks.rs`). Making the two kinds conflict on every mount would block a program that takes both.

**Tests.** `flock-does-not-bind-clients`, `clients-flock-binds-nodes`.

**Cost.** One more round trip for each such lock and unlock. A client's `fcntl` lock on a whole file now conflicts with a node's `flock`, as it always has with another client's.
