# G32: `rsync -A` cancelled `shoal run`

`strace` shows one call more for each file with `-A`: `fgetxattr` of `system.posix_acl_access`, on the file that it has just made. The library gave that a real descriptor, which ended the file's
lease, so its `utimensat`, `chmod` and `rename` took the mount too.

A leased file has no ACL. Names aren't leased in a directory with a default ACL, and the ring carries only `user.` attributes. So the library answers `ENODATA` itself, by descriptor or by path.
The ring's layout is as it was. `run-rsync-with-acls` failed before and passes now.
