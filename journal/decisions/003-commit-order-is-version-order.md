# Commit order is version order

## The problem

Each node writes a private log, and a reader must find the newest version of a key among the main tree
and hundreds of unmerged logs. Merging must go on while any node is slow or dead.

## The options

These were weighed on paper. They are different systems, not different settings of one.

1. **A version number in each item**, from the lock under which it was written. Logs can then be
   committed in any order, but the main tree is no longer "everything up to some point": a merge must
   know that no older version is still to come, so it needs every node to close its log first.
2. **Commit before giving up a write lock.** Then whoever writes a key later also commits later, and the
   commit number *is* the version. Items need no number, and any prefix of commits can be merged.
   The price is a commit, two flushes, whenever a range with changes in it changes hands.

## The choice

The second, as the starting design has it. Three things followed that we hadn't expected.

**A lock need not carry a root.** Nobody else commits into a range while we hold it, so *any* later main
tree serves, together with the runs that came with the grant and our own since. A node keeps one root,
the latest that it has heard of, and gets a newer one with every heartbeat. So a reused block is rare
even for a lock that is hours old.

**The server must publish only what is durable.** Our first plan was to apply a record in memory and
answer grants from that. But a node that adopts a root drops the runs that the root holds; if a failover
then took the root back, the node would read old data with no checksum to stop it. So the leader keeps
the accounts twice: *ahead*, to judge records, and *published*, to answer nodes.

**A cache of pages isn't enough.** Pages keyed by pointer are never stale, which made an item cache look
needless. But every merge round rewrites the leaves where names are being added, so each create in a
shared directory would have read the tree anew: by our count 20,000 to 60,000 reads a second at the
target rate, to learn what the lock holder already knew. The node therefore caches items, and which
*ranges* it knows completely, so that "this name isn't there" costs no read either.

## What it costs

The commit on hand-over is why a directory that many nodes write needs its own design:
[04](004-locks-on-keys.md) and [05](005-busy-directories.md).
