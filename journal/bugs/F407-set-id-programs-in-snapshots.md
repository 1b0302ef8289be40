# F407: a removed set-user-ID program still gave root

Found by a review of the code.

**How it showed.** Root removed such a program after a backup. Any user could run it from the backup's snapshot.

**Cause.** Snapshots are part of the mount, and so share its `suid` and `dev`.

**Fix.** The `open` of an `execve` is refused for a file with a set-ID bit or capabilities. The kernel opens a device without asking, so a device's name is found only by a caller with `CAP_MKNOD`. For that the kernel keeps no name in a snapshot.

Hiding the bits would break `cp -a`, and they can't be hidden from some users only, since all share the kernel's attributes. A second mount with `nosuid` would be missing from any bind mount that isn't recursive.

An NFS client runs programs and opens devices by itself. So a mount for NFS hides the bits, and shows a device with mode 000. A backup refuses such a mount. At first it refused to read those programs, but an independent test showed that `chmod -R 2775` makes every data file look like one.

**Test.** The trials `removed-set-user-id-program-still-runs`, `snapshot-gives-no-privileges` and `nfs-snapshot-gives-no-privileges`.

**Cost.** A request for each name of each path in a snapshot. Users can't `stat` a device there. A restore by NFS lacks those modes.
