# Space in fragments

## The problem

[An independent check](078-an-independent-check.md#what-the-repeat-found-no-space-on-a-mostly-empty-volume) got `ENOSPC` from a volume that was 70% free. A node's log was granted only extents of 260 KiB or more,
and small files that survived had left none. Stores to mappings were then lost at their write-back, and reads passed that error on.

The commit was only the first to fail. A leaf takes up to five sectors in a row, so a merge would have been next, and that stops writers for good instead of giving them an error.

## The options

1. **Files take fragments first.** That keeps large extents for longer, but a volume can still be brought to have none. And on a volume with room it [scatters files for nothing](051-giving-crumbs-back.md).
2. **Any commit may use pages of 256 bytes,** as a deletion could. It does nothing for merges and compactions, and its estimate made a span's item need two sectors in a row.
3. **Blocks in several pieces,** as ZFS has. That would cover even the largest item. But it changes the format, and whoever frees a page would have to read it first. Not built.
4. **Defragment.** Nothing leads from a sector to its file. Not built.
5. **Split a page that fits no free extent.** Runs, chunks, sorted files, the main tree and the free tree all come from one builder, so it is one rule for all of them. Readers never relied on a page's size.

## The choice

The fifth (`tree/builder.rs`), which replaces the second; and the first, but only once the free tree has no large extent left and most of the pool is fragments.

- Log space comes in fragments when the only large extents are the reserve's. Those are kept for checkpoints, and for items that are longer than a sector.
- A node must still know at each write that its commit will fit. In fragments it counts four times the changes' cost: twice for inner pages, and twice for padding (`node/space/fit.rs`). It commits sooner by as much, so it holds no more space.
- Lists of the index can't be split afterwards, so they are cut short beforehand.
- The pool may hold three times the reserve in single sectors. It could hold 16 MiB, or as many as its setting allows, which is less than a large volume's reserve.
- A grant waits up to ten seconds for space that a merge has only borrowed.

While there are large extents to spare, no page is split and no message is added.

In the simulation, on 128 MiB with the default settings (`sim/tests/sim/fragments.rs`):

| | Before | After |
|---|---|---|
| Twelve nodes make small files, of which one in six stays | `ENOSPC` in round 1,303 | All 2,400 rounds, and no grant refused |
| Tagged files of 500 bytes, into 57.7 MB of single sectors | 8,877 files, with 52.2 MB left | 74,798 files, with 0.8 MB left |
| One node after another joins, and writes into single sectors | `ENOSPC` for the fourth | All 24 |

## What we got wrong

Split pages take more room, so at first a volume that was nearly full used up the reserve's large extents before it split any. Each page then waited for three settlements, and little was left for checkpoints. The exception is gone.

A node asked for more whenever its *large* extents ran low. With one such left, it went on asking, and was given fragments each time: 25 MB of them, which no other node could have.
And after one grant of large extents it took its fragments for scraps, which are moved to the space for data, where a node that writes no data keeps them.

## Stores to mappings

FUSE doesn't say when a page is stored to, and a page that has been written back can be stored to again, any number of times.

| Option | Flaw |
|---|---|
| Keep 16 MiB in hand, which is the cap on dirty pages | Only a mount that root made has the cap. Once that space was used, every fault would have to be refused, so a database on a full volume couldn't be read |
| Let write-backs use the reserve | Stores to holes would use it up, and nothing could be deleted |
| Hold the write-back until there is room | The file's lock, and every later call on that mount, would wait for ever |
| **Set a sector aside for each hole at its fault, and let other pages borrow from the reserve** | A load from a hole is refused too, since we can't tell it from a store |

The last is sound because a page that has a sector frees one for each that it takes, and the reserve is refilled before any file gets more. A loan is of exactly what is lacking, and other writes can't use it (`node/space/holes.rs`).
A truncation that zeroes the end of a sector now borrows in the same way.

At first a file that is all in its inode counted as a hole, and couldn't be read through a mapping on a full volume. `shoal bench faults --fill` found that, once it no longer left out stores to mappings.
Such a file now has nothing set aside. If it is made longer while its page is mapped, that one sector comes out of the reserve.

## What it costs

The first fault on a hole may wait for a grant. A program that only reads a vast hole through `O_RDWR` loses its pages each time its node has set aside a 64th of the free space.

Nodes still never give space back while they are mounted. That would take a new message, and one that was sent twice could give back what had been granted again in between.
