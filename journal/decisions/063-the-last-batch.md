# Damage to the journal's last batch, and other limits of the stores

## The problem

Flipped bits in both copies of the journal's last batch were taken for a power loss, and the batch was dropped without a word, though its syncs had returned. A stopped volume has the same last batch for as long as it lies still.
We knew from reading the limits in `docs/damage.md`; the test of lost batches left that one case out.

## The options

| Option | Outcome |
|---|---|
| Write a mark after the flush, and answer only when that is flushed too | It closes the gap entirely, and doubles the journal's time in every sync. Not built. |
| Follow the last batch with an empty one | It takes room in a ring that may be full, and the next commit waits behind its flush. Not built. |
| **A note of the journal's end, beside the ring, a heartbeat later and at a clean stop** | Chosen, since [old disks](062-one-old-disk.md) needed notes anyway. That entry has their cost. |

A journal that ends before a note says it does is refused. We first wrote the last note while the leader still took records, and the test now and then found a batch after it. A stopping leader now closes its journal first.

## What is left, and why

The first and the fourth have since been [mended](110-rot-or-a-torn-write.md).

| Limit | Why it stays |
|---|---|
| On one disk, both copies of the last batch rot, and the leader crashed within a heartbeat of it | The disk then holds just what a power loss could have left. Only the first option tells them apart. |
| Every disk is rolled back together | No evidence is left, and it is how a backup is restored. |
| A volume's only disk from `mkfs` goes back to before another was added, and that other isn't named | Nothing leads to the other disk. Naming it in `stores` ends this. |
| One old file among the others in a store's directory | A store takes its directory for one disk. Each file's header could vouch for the other files; that is not built. |
| Both copies of the labels, the superblock, a checkpoint or an earlier batch are damaged | These are refused, and never served. |
