# F923: by NFS, a file that couldn't be written couldn't be locked

**Found by** an independent test of the exports.

**How it showed.** SQLite failed to read an immutable database, and one in a snapshot.

**Cause.** Ganesha opens a file for writing to take any lock, and falls back on reading only after `EACCES`.

**Fix.** A mount for NFS refuses such an `open` with `EACCES`.

**Tests.** `nfs-cant-lock-what-cant-be-written`.

**Cost.** A client that opens such a file for writing gets that too, in place of `EPERM`, `EROFS` or `ETXTBSY`.
