# Random names, and a cache that didn't let go

## The problem

A node must know that a new name is free. In a directory that it made, it knows, until its cache fills and is dropped.
After that a name in series costs one read for the whole series. A random one costs a leaf and every recent run, each time.

Single runs of 45 s: 16 library nodes on an 8-core machine, each filling one directory.

| | Files a second |
|---|---|
| Random names | 145,000 |
| With a filter of the names (`7a8351b`) | 271,000 |
| Names in series, at that commit | 322,000 |

## The choice

When the cache lets go of a directory that it knew whole, a Bloom filter of its names stays, for as long as the lock does
(`node/sieves.rs`). It grows in steps of four, to 2.7 MB for 1.4 million names. A larger cache would have taken 120 MB for
a million, by its own accounting. The simulation fails in 42 of 1,000 seeds if a filter outlives its lock, and in 23 if
it misses a commit.

It doesn't help in a directory that the node found already large, or for the names whose lock it has given up. Those still
cost reads, unless the server's census vouches for them.

## What the same benchmark found

With names in series a node grew without end: 226 MiB after 45 s. The cache keeps what the latest fills covered, and one
of those was the gap after the last name, into which every later name went. Letting that go too (`2f92e1a`) held it at
108 MiB, and took the rate in series from 366,000 to 479,000.

## Merging itself

In that run the server took 2.0 µs for each file, for merging, compaction and all else: under one core at 400,000 files a
second. With random names it took 2.9. The profile is flat. Comparing keys was 13% of it, LZ4 13%, copying 9%, and
nothing else over 4%, so we changed nothing there.
