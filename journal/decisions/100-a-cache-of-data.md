# A cache of data, and what to fetch into it

## The problem

`read` passes by the kernel's cache ([67](067-one-rule-for-mapped-pages.md)), and a node kept 4 MiB of data. `bench/everyday` showed the price: a SQLite query took 150 to 200 times as long as on a local
disk, a NetCDF time series 30 times, and the third `grep -r` of a tree as long as the first. Every figure here is from a machine whose 32 cores had 40 to 220 threads wanting them, so trust counts before times.

## How large

A sector is known by its pointer, checksum included, so the cache is never stale and needs no lock. The only question was its size.

| Option | |
|---|---|
| One fixed size | Either too small for a scientist's workstation, or too large for 1,000 mounts on one machine |
| The kernel's page cache | Tried in 67: `read` itself gave zeros |
| **A 128th of the machine, from 16 MiB to 1 GiB** | `shoal up` knows how many mounts it starts, and keeps them to an eighth of the machine together |

It fills only as files are read, so a node that ingests pays nothing. A program that links the library keeps its 4 MiB unless `data_cache_bytes` is set: its memory isn't ours to take.
Long reads of a file larger than a sixteenth of the cache aren't kept, so one `cat` doesn't flush it.

## What to fetch

We could have written a guesser for each program. Two rules cover all that we saw.

**Equal steps** are fetched ahead, forwards or backwards (`fs/strides.rs`).

**Anything else is a choice between renting and buying** (`fs/around.rs`). A miss costs a round trip, in which the disk could have sent some hundreds of KiB. So the third miss in one MiB of a file fetches that MiB, and the third
among 64 small files with neighbouring numbers fetches them all. That needs no order: it serves a B-tree, HDF5's chunks with index pages between them, and `import`. And it can't go far wrong, since it never
spends much more than the misses already have. Counts are kept for only as many areas as the cache could hold, so random reads of a huge file fetch nearly nothing extra.

We thought of fetching an area at its first miss if the one before it had been fetched, and left that out, because it loses the bound. We also thought of following a directory's listing. That needs
the next files' locks, and a guess should take a lock from nobody. Areas use only pointers that the node has already.

## A wrong guess

With all that, a cold `grep -r` of 5,000 files still made **11,226** reads of the store. We had assumed that a file which is written from start to end lies in order. But `tar` writes 10 KiB at a time. Each write
replaced the last partial sector with a new one, and the next write took the place that had been freed. A sector that is in no commit yet is now rewritten where it is, and areas are read across gaps of up to 16 KiB.
The same `grep` made **1,349** reads. A second one made 85.

The first planted bug for this, not sending a rewritten sector again after it had gone ahead of its commit, passed all the scenarios of `streams`. `a_sector_that_is_rewritten_in_its_place…` was written to catch it.

## Small files were never about data

Reading 5,000 files of 4 KiB that another node had just written took 89 reads of the store, before and after. It took 700 to 4,100 *recalls*. The writer's kernel still had each file's attributes, so each
lock had to be revoked by itself, however much the reader wished for. Now a node that is asked for a whole group of inodes has its kernel forget those files at once, as it would have within two seconds. That is only a hint, so it can make nothing wrong.
It needs Linux 6.18.

| Run alternately | Recalls | Seconds |
|---|---|---|
| Without | 783, 1,403 | 2.43, 2.04 |
| With | 109, 102, 100 | 1.08, 0.60, 0.43 |

What is left is five requests for a file. One of them, `FLUSH`, does nothing for a reader, but closing any descriptor must end its process's locks, and we have to ask for that at `open`.

[performance.md](../measurements/performance.md#everyday-programs) has the times of whole programs.
