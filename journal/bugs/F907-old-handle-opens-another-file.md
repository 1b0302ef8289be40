# F907: after a restore, an old file handle opened another file

**Found by** a review of the code.

**How it showed.** A handle of a file that `claim restore` had given up read a later file's contents.

**Cause.** A restored volume gives out the same inode numbers again, and every generation was 0.

**Fix.** The generation follows from the first disk's timeline, which each claim raises, or on Ceph from the history that each claim draws (`fuse/generation.rs`). Snapshots' files have it too. The node and its warden open files by handle themselves, so both must know it. Storing one in each inode would keep the surviving files' handles good, but needs a new format.

**Test.** `handle-opens-another-file-after-a-restore`.

**Cost.** After any claim all handles are stale, so NFS clients must mount again.

**Left.** The timeline stays the same if the witnesses go back with the disk (`handle-opens-another-file-after-a-rollback`), and repeats if one backup is claimed twice beside no witness. A random generation for each mount would cover both, but handles would then differ between nodes, and not outlast a gateway's restart.
