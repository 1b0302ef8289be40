# N15: overlayfs gives `ESTALE` for a copied-up file on another node

**Not fixed.** The trial is `overlay-mounted-again`.

**Cause.** overlayfs finds a copied-up file's origin by its file handle. A kernel that has never looked the origin up by name makes a disconnected dentry for it, and overlayfs revalidates that at every later use.

**A wrong guess.** We expected a `LOOKUP` of the name `/` in the file itself, and answered that as `.`. Nothing changed. `strace` of the node shows the lookups for the overlay's file, and then no request at all before the error: the kernel refuses that dentry by itself.
From memory of the source, `fuse_dentry_revalidate` compares a dentry's epoch with the connection's, and only a lookup by name sets it.

**What confirms it.** After one `stat` of the lower file by its own path, the trial passes. That is also the way round it.

**What a daemon could do.** Look the file's whole path up from within each lookup by handle, which would slow every NFS export and wait for directories' locks; or give up file handles, and NFS with them. We did neither.
