# F907: after a restore, an old file handle opened another file

**Found by** a review of the code.

**How it showed.** A handle of a file that `claim restore` had given up read a later file's contents.

**Cause.** A restored volume gives out the same inode numbers again, and every generation was 0.

**Fix.** The generation follows from the first disk's timeline, which each claim raises, or on Ceph from the history that each claim draws (`fuse/generation.rs`). Snapshots' files have it too. The node and its warden open files by handle themselves, so both must know it. Storing one in each inode would keep the surviving files' handles good, but needs a new format.

**Test.** `handle-opens-another-file-after-a-restore`.

**Cost.** After any claim all handles are stale, so NFS clients must mount again.

**Left.** The timeline stays the same if the witnesses go back with the disk (`handle-opens-another-file-after-a-rollback`), and repeats if one backup is claimed twice beside no witness. A random generation for each mount would cover both, but handles would then differ between nodes, and not outlast a gateway's restart.

**A fix needs no new format.** Each leader would draw a generation for the numbers that it gives out, and journal it before its first grant, under a new feature. Nodes would get the table as they connect, and share it in memory with their wardens, which open files by handle. A snapshot's files would go by the time at which it was made. 0.3.0 left that as a patch which had never been run.

**A hole in the fix.** A review found that the warden which a sentinel starts wasn't told the generation. After a claim it took every file for deleted, and so didn't wait for unseen setters. It is told now (`unseen-setter-and-a-killed-warden-after-a-claim`).

**A fix with no feature** was looked for. Each leader could skip a random stretch of inode numbers, by the record that already grants them. But to make a repeat unlikely the stretch must be far larger than any volume's count, so numbers would pass 2³² at once, and `stat` would give `EOVERFLOW` in 32-bit programs. A stretch that follows the clock fails when that is wrong. Neither was built.

## A generation for each leader, in 0.4.0

That design is now built, as the feature `generations` (`format/generation.rs`). Reading the patch against the code found four things to change:

- It left out only `.snapshots` from the table. The markers and ghosts of an NFS mount lie above all real inodes too, so they would have taken the newest leader's generation, and changed it at each failover while the kernel held them. No number that a mount makes up is looked up now.
- The budget of a full volume didn't count the table in the size of a checkpoint.
- The table stopped at 4,096 leaders, after which nothing is told apart. It now takes 65,536, which is a failover an hour for seven years. A leader that gives out no inode adds no entry.
- It dropped the timeline from snapshots' files, and turned the feature on by itself. `shoal upgrade` does that, as for every other.

We had thought that the fix holds only once a new leader has started after the upgrade. It holds for any rollback to a moment after the upgrade, since the rollback itself brings a new leader, whose generation differs from the 0 that the lost files had.

One generation for each start of the first store would make far fewer entries. But a Ceph pool that is rolled back with its records keeps its history, so that would miss a case.

**Tests.** `handle-opens-another-file-after-a-rollback` and `handles-outlast-leaders-and-not-their-files`.

**Cost.** One record of a few bytes for each leader, ten bytes in each checkpoint and greeting, and a binary search for each lookup. Handles into snapshots change once, with the release.

**Limit.** A rollback to a moment before `shoal upgrade` takes the feature away with it.

**A test that had passed by luck.** The leader's one new draw shifts every schedule of the simulation, and `a_silent_node_gives_up_what_it_was_trimming_and_keeps_its_own_work` then missed its mark under seed 1. Every answer was right. The trace had the commit begin 18 µs after the truncation, time enough for a trimming of three steps to end first, so nothing was left to undo. The file now needs 63 steps. The seeds and the assertions are the same.

**The warden's copy of an answer had generation 0.** If a node stops as it answers a `link` or a `create`, its warden sends [a copy](../../crates/fuse/src/coherence/attrs/reply_copy.rs), which is laid out by hand. With a generation other than the inode's, the kernel marks the inode bad, and each call on the open file gives `EIO`: at once after a `link`, and at the next lookup after a `create`. By reading, 0.3.0 does that only after a claim. With a generation for each leader it happened on every volume, and `a_link_succeeds_though_its_node_stops_as_it_answers` failed. The copy now has the true generation. The scenario for `create` had passed, since it never looked the name up again. It does now, and fails without the fix.
