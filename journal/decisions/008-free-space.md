# Free space

## The problem

The free map of a 2 PB volume can have a hundred million fragments, so it can't live in memory or in the
checkpoint. Yet every free must be checked against it, on the path of a commit, and a copy-on-write map
needs free space in order to record free space.

## The options

1. **Bitmaps.** 64 GB for 2 PB, and finding a large extent takes a second structure.
2. **A tree, updated with every record.** Every commit that frees would wait for tree reads.
3. **A pool in memory, over a tree.** Records move space only among sets that are in memory; a
   background *settlement* trades between those and the tree.

## The choice

The third. A free is checked at once against the pool, the grants and what is resting, and against the
tree while it rests, before anything can be given out twice. The tree takes its own pages from the pool,
which ends the circle. A volume starts with everything in the pool and spills at its first settlement, so
the paged path runs in every test, not only on old volumes.

Space is borrowed in memory and named in the record that publishes its contents. So a leader that dies
half-way through a merge leaks nothing, and has nothing to undo.

Merges take the *smallest* extents that fit, and everybody else large ones. Rewritten leaves are what
makes crumbs, about as many each round as the round needs, so they use up their own litter; a sparse
store would otherwise grow by everything ever written, or have to punch tens of thousands of holes a second.

Each use may dig further into the reserve than the one that it gives space back to: files, then
deleting, compacting, merging, checkpoints and the free tree. Its large extents are everybody's last resort,
because on a full volume nothing joins crumbs up again.

## What we noticed on the way

A client resends unflushed writes when a store restarts. So space that an abandoned merge wrote to
must be *flushed* before it goes back to the pool, or a resend could land on its next owner.

## What it costs

A commit that frees what is already in the tree is accepted, and the free dropped later with an error in
the log, rather than refused on the spot. Leaves land in scattered crumbs, a request each.
