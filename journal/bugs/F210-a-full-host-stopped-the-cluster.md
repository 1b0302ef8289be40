# F210: a full host stopped the cluster

**How it showed.** A review of the code found it. A volume of the default size, 2 PiB, lay on a file system of 300 MiB. `df` showed it all free, the store stopped at `ENOSPC`, and every call waited.

**The cause.** The budget knew only the disks' nominal sizes.

**The fix.** A store says what its host has free, if its disk could outgrow that. Files get no more than the tightest host has, less what is granted or owed, and a reserve (`server/space/hosts.rs`). `df` shows that as available.
While a host has less room than the volume holds, every freed piece is discarded, so that deleting small files makes room too.

Capping the disk's size when it is made would have been simpler. But the host's room changes, and the default size is part of the interface.

**A wrong guess.** At first all that left the pool was charged to the host. That includes what a settlement moves to the free tree, so a new volume was full for a few seconds, and refused snapshots.

**Test.** `full-host-stops-the-cluster`.

**The cost.** With several hosts, one that is full fills the volume. Small pieces that were freed earlier still take room on the host, and don't count as free. The first `ENOSPC` can take ten seconds.

**Still open.** Another program can take the room that nodes were granted, or the reserve (`host-filled-by-another-program`). A write to granted space can't be refused, since its call has returned.
The store would have to allocate each grant, the journal and the reserve in advance. That wasn't built: it costs a request for each grant, and holds nothing on a host that copies on write.

An independent test found that the host's reserve leaves out the journal's unwritten part. On a host of 300 MiB, some 1,800 synced deletions after `ENOSPC` stop the store (`deleting-on-a-full-host-stops-the-cluster`).
