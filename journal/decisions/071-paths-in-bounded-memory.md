# Each name is kept once, and paths are spelled late

## The problem
One tagged file, 4,000 directories deep with names of 255 bytes, took a searching node to 1,995 MiB. A batch kept every directory's whole path, which is quadratic in the depth.
Any user can make such a tree. Two more shapes followed from reading the code: many hits in one deep directory, since a batch had 32,768 paths however long they were,
and many deep trees, since it kept every ancestor of 2,048 hits. Two hundred trees of 200 levels took 1,137 MiB.

## Options
Only the last was built. The others fail by arithmetic.

| | |
|---|---|
| Refuse paths beyond `PATH_MAX` | `find` gives them, and a search is owed every file |
| Spell each hit's path from its parents, and end a batch at so many bytes | A thousand files at depth 4,000 would read those 4,000 levels again for every few hits, a round trip each |
| **Keep each name once, with a link to its directory's, and spell 2 MiB of paths at a time** | The levels are read once, however many hits share them |

The names are in `node/search/found.rs`. Beyond that, reading ancestors ahead stops at 32,768 inodes, and the rest are read singly and not kept. A batch ends early when its directories
take 4 MiB, and the search goes on from there. An ancestor is judged as it is read, and its inode dropped.

One path must still fit in memory, so a path through more than 32,768 directories is an error. It is raised only once the caller is known to be owed that path: a deep tree
that it can't see, or that is outside its directory, neither fails its search nor shows itself.

The first trial now takes 28 MiB. `e2e/posix/deep.py` holds the node under 128 MiB for the other two shapes.

## What it costs
Processor time of the searching node, in milliseconds for one search by root through a mount, on a million files. These are medians of 15 rounds, run alternately,
in the development profile, on a machine with three times as much work as cores. Rounds differed by a fifth and more.

| | Before | After |
|---|---|---|
| A station, 100 paths | 1.91 | 2.01 |
| A million paths | 1,369 | 1,363 |
| A count of a million | 92 | 95 |

Two earlier series, of six rounds, gave 1.82 against 1.83 and 1.77 against 1.68 for the station. So no difference shows.

We guessed that hits with no paths could go through the same loop for nothing. That took the count from 88 to 229 ms, and they now go round it.
Trees with more unshared directories than are read ahead are slower than they were, at one round trip for each directory beyond.
