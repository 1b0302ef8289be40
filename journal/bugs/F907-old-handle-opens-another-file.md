# F907: after a restore, an old file handle opened another file

**Found by** a review of the code.

**How it showed.** A handle of a file that `claim restore` had given up read a later file's contents.

**Cause.** A restored volume gives out the same inode numbers again, and every generation was 0.

**Fix.** The generation follows from the first disk's timeline, which each claim raises, or on Ceph from the history that each claim draws (`fuse/generation.rs`). Snapshots' files have it too. The node and its warden open files by handle themselves, so both must know it. Storing one in each inode would keep the surviving files' handles good, but needs a new format.

**Test.** `handle-opens-another-file-after-a-restore`.

**Cost.** After any claim all handles are stale, so NFS clients must mount again.

**Left.** The timeline stays the same if the witnesses go back with the disk (`handle-opens-another-file-after-a-rollback`), and repeats if one backup is claimed twice beside no witness. A random generation for each mount would cover both, but handles would then differ between nodes, and not outlast a gateway's restart.

**A fix needs no new format.** Each leader would draw a generation for the numbers that it gives out, and journal it before its first grant, under a new feature. Nodes would get the table as they connect, and share it in memory with their wardens, which open files by handle. A snapshot's files would go by the time at which it was made. [A patch](../patches/F907.patch) has that. It compiles, but has never been run, so it isn't in this release.

**A hole in the fix.** A review found that the warden which a sentinel starts wasn't told the generation. After a claim it took every file for deleted, and so didn't wait for unseen setters. It is told now (`unseen-setter-and-a-killed-warden-after-a-claim`).

**A fix with no feature** was looked for. Each leader could skip a random stretch of inode numbers, by the record that already grants them. But to make a repeat unlikely the stretch must be far larger than any volume's count, so numbers would pass 2³² at once, and `stat` would give `EOVERFLOW` in 32-bit programs. A stretch that follows the clock fails when that is wrong. Neither was built.
