# Adding a disk, and evicting a node

## The problem

A volume had the disks that `mkfs` was given, and every process named them all. An archive that fills must grow without
a stop. Space is the easy part: one record puts it in the pool. The hard part is [fencing](007-the-disk-decides.md). A new leader
shuts out its predecessor on *every* disk, and a node is fenced on every disk, so a disk that some leader doesn't know
of is one on which a dead incarnation can still write.

## Where the list of disks lives

These were weighed, not measured. They differ in what can go wrong, and not in speed.

1. **In the configuration file.** Every machine's must change before any space is given out, and nothing can check that it
   has. A standby with an old file would lead without fencing the new disk.
2. **In the journal,** like all other state. But the checkpoint may itself lie on the new disk, and a leader must have
   fenced a disk before it trusts what it reads there. It would need the list in order to read the list.
3. **In the superblock.** That is read first. But it is a sector, which holds a few addresses and not 2,048, and adding a disk
   would race with the checkpoint for the one thing that is overwritten in place.
4. **A signpost on each disk to the next,** written once and kept twice. A leader fences a disk, reads its signpost, and goes on.

We chose the fourth. A disk is *claimed* and labelled, then gets its signpost, and only then are nodes admitted and its space
booked (`server/adding.rs`). A crash before the signpost leaves the volume as it was, and after it the next leader finishes
the job. Nodes are told nothing: they follow the signposts when they first meet an address on a disk that they haven't opened.

## What the obvious version gets wrong

- **Two disks can be labelled for one place,** if the first attempt died before its signpost. So a label has a random serial, which
  the signpost repeats. The order carries that serial, so a retry knows its own label from that of a copy of the volume, with data on it.
- **Data that is sent ahead of its commit is not waited for.** Left waiting for a disk to open, it could be dropped unsent. Only
  data for an open disk goes early.
- **A node that couldn't reach the new disk kept its locks for ever.** That bug was older than this work ([21](021-bugs-found.md)).

The simulation cuts the leader's power at each of its first 64 sends after the order, pauses it at each, and cuts all power at each of
48. It also runs 200 random seeds with an operator who adds disks and evicts nodes amid the faults.

## Eviction

The obvious way is to fence the node at once and hand on its locks. But the node may be alive, and it answers from its cache until
its lease ends, so another's write would go unseen. An eviction is therefore only a record that ends the node's heartbeats, and the
usual rule fences it: one path to a fence, at the price of a lease, some four seconds. The record is kept for ever, since a
fenced node with nothing unsynced would otherwise just join again. Its silence doesn't count towards stepping aside, or evicting
the only node would depose the leader.

## What it costs

A takeover fences added disks one after another, with several round trips for each, where those of `mkfs` are taken side by side. We
have not measured it with hundreds. A disk can't be taken out, and nothing moves to even out the load. If the new store loses power in
the middle of its label, it must be made afresh, since that can't be told from another volume's label that has rotted.
