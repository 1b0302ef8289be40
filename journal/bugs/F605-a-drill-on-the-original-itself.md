# F605: a drill through a linked parent or a bind mount deleted the original's files

**How it showed.** It was found by an independent test of restores, and a review of the code. `cp -a` copied only a link above the disk's directory, or a cloned cluster had the same drive mounted. The "copy" was then the original.

**Cause.** Only links at or beneath the directory were looked for. Links above it can't be refused, since a true copy may have them too.

**Fix.** Once a store's disk is led, the store writes its directory's identity (inode, birth time and device) to the file `original`. A copy has the file, but another identity. A store with `--copy`, and `up` in a copied directory, refuse a disk where the two agree. The store does so only at another path than the file has: the first attempt refused the declared snapshot of `snapshot-under-the-same-name` too.

**Test.** The trials `copy-by-a-linked-parent-is-the-original` and `drill-on-a-bind-mounted-store`.

**Cost.** One more small file, which earlier releases ignore. It protects neither a block device, nor a disk that this release hasn't yet served.

## Devices, and disks of 0.2.0

**How it showed.** A review of the code suspected both, and trials showed them.

**Fix.** A block device has the same mark in its header, with the device's lasting name. A copy of a `shoal up` directory also compares its disks with those at its original's path, which needs no mark.

**Test.** The trials `drill-on-the-originals-device` and `drill-on-the-last-releases-cluster`.

**Still open, and no fix is possible:** a store that is started by hand on a second path to a disk that only 0.2.0 has served (`drill-on-the-last-releases-directory`). No byte of that disk or its witnesses says where it was, and a snapshot has the same inodes and times. Refusing all such disks would refuse every backup from 0.2.0.

That comparison at first refused a directory that was moved, with a link left at its old path. An independent test of the fix found it (`moved-cluster-behind-a-link`).
