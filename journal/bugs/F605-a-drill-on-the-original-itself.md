# F605: a drill through a linked parent or a bind mount deleted the original's files

**How it showed.** It was found by an independent test of restores, and a review of the code. `cp -a` copied only a link above the disk's directory, or a cloned cluster had the same drive mounted. The "copy" was then the original.

**Cause.** Only links at or beneath the directory were looked for. Links above it can't be refused, since a true copy may have them too.

**Fix.** Once a store's disk is led, the store writes its directory's identity (inode, birth time and device) to the file `original`. A copy has the file, but another identity. A store with `--copy`, and `up` in a copied directory, refuse a disk where the two agree. The store does so only at another path than the file has: the first attempt refused the declared snapshot of `snapshot-under-the-same-name` too.

**Test.** The trials `copy-by-a-linked-parent-is-the-original` and `drill-on-a-bind-mounted-store`.

**Cost.** One more small file, which earlier releases ignore. It protects neither a block device, nor a disk that this release hasn't yet served.
