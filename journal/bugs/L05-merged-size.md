# L5: a full volume couldn't delete, because merging had taken the reserve

**How it showed.** Small files of text filled a volume while some were unmerged. Merging then used up the reserve and stuck, and `rm` gave `ENOSPC`.

**The cause.** Runs are packed, and leaves are padded to sectors. Items that compress well take three times as much once they are merged, and nothing had kept that space.

**The fix.** What the unmerged items will take in the tree, uncompressed and padded, is *owed* (`server/space/budget.rs`), and grants leave it.
That alone isn't enough, since a node may hold space from better times. So the leader's news also says how much *room* there is for uncommitted changes, for adding and for deleting.
A node commits when it gets there, and with no room left the call fails, before anything has changed (`node/space/room.rs`).

The simulation then found that an emptied volume could give `ENOSPC` at three quarters, while a helping server held the rest. A call now waits for that space to be taken back.

We considered having each commit give back part of its grant. But a node doesn't know the leader's page size, and would have paid on every volume, full or not.

**Tests.** The trial `full-volume-with-backlog`, and `filling::` in the simulation.

**The cost.** Protocol 10: `News::room` and `Call::Room`. `df` shows less while there is a backlog. Commits get smaller as a volume fills, down to 32 KiB.
It is an estimate: each node can overshoot by one commit, which the reserve has to take.

An independent check filled 64 MiB from 24 nodes with merging held, and emptied it. It also had three nodes make and delete small files on a volume that was 83% full, and none was refused.
