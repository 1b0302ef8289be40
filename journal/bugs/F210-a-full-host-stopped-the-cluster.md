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

**The journal.** An independent test found that the host's reserve left out the journal's unwritten part. On a host of 300 MiB, some 1,800 synced deletions after `ENOSPC` stopped the store (`deleting-on-a-full-host-stops-the-cluster`).
That part now counts as taken. It would be 128 MiB, so a new volume's journal is sized by its host's room as it is by its disk's size. An older volume on a small host has up to that much less for files.

That alone still failed 3 runs of 5. Each synced deletion writes a run, whose space comes back only some 8 s later, and nothing held deleting back. It now waits once half of the host's reserve is gone.
The host then keeps about 12 MiB free, at 220 synced deletions a second.
