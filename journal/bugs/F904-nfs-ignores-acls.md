# F904: NFS clients got past ACLs

**Found by** an independent test of the exports.

**How it showed.** A user whom an ACL denied could read the file. A whole group could overwrite a private file that was shared with one user. Truncating kept set-user-ID.

**Cause.** Debian's Ganesha judges by the mode, in which the group's bits are the ACL's mask, and then acts as root.

**Fix.** On a mount with `--nfs`, the node shows the widest mode that gives nobody more than the ACL does, in snapshots too. Any truncation there clears the set-ID bits.

**Test.** `nfs-ignores-acls`, `nfs-truncation-keeps-set-user-id`, `nfs-modes-allow-no-more-than-acls`.

**Cost.** Some users whom an ACL allows are refused by NFS. A file whose attributes don't fit in its inode takes one more read there.
