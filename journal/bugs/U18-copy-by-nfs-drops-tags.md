# U18: a copy by NFS drops tags without a word (open)

**How it shows.** A review of the documents suspected it. Linux's NFS client ran `cp -a` on a tagged file. It exited with 0, and the copy had no tag. Through a mount the tag was kept.

**Cause.** Not traced. `cp -a` is silent where extended attributes aren't offered, so either Ganesha or this client doesn't carry them.

**Fix.** None was tried. NFS 4.2 has extended attributes, so a gateway that offers them may mend it.

**Not tried.** SMB, and whether Ganesha unlinks another node's file when a creating open fails late.

**Test.** The trial `copy-by-nfs-drops-tags` is expected to fail.
