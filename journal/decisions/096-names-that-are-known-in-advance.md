# Names that are known in advance

## The problem

A random name in a shared directory cost five times the processor of a file in an own directory, by library. Was that the lock, or the round trip? Counted names are locked singly too, but 48 to a
request, and a file cost 69 µs. With that guess switched off it cost 200. So the lock is cheap, and the price is in the system calls and the three threads that are woken for each name.

`ls -l` in such a directory has the same trouble. Neighbours in the listing are different nodes' files, so each lookup was a round trip. On a busy machine the leader saw about 900 requests a second from it.

## The options

1. **Make the file first, and ask afterwards.** Two nodes could both be told that `O_EXCL` had succeeded.
2. **Forward to a node that holds all the names.** It lost in [34](034-one-directory-for-all.md), and is a round trip too.
3. **More threads.** Sixteen writers did no better than two there.
4. **Ask for many names at once, where they are known.** Nothing is guessed, so it works for any names.

We built 4 (`node/fs/foresight.rs`). It runs the reading half of many calls side by side, as ordinary transactions, and their requests leave in one write. The calls themselves then find all at hand,
unless another node has recalled it meanwhile. So it adds no message and no promise, and `O_EXCL` is as exact as before.

- A program that links the library calls `prepare_to_create` with its next paths. Python's `ingest` does so by itself, and only once a file has had to wait, so own directories pay nothing.
- Once four lookups of names that were just listed have waited, the node keeps up to 128 names ahead of them.

## Measured

Library, 32 nodes, 20,000 files a second, random names by full path, 15 s. One run each, on a very busy machine. `--names-ahead 64` is the benchmark's way to say what comes next.

| | Waits for a file | µs for a file: nodes | Leader and other servers | All processes | Own directories' time, as a share of that |
|---|---|---|---|---|---|
| Own directories | 0.00 | 29 | 7 | 43 | |
| One directory | 0.98 | 165 | 47 | 219 | 20% |
| With names ahead | 0.04 | 68 | 19 | 95 | 45% |
| 2,000 directories | 1.09 | 187 | 61 | 263 | 16% |
| With names ahead | 0.14 | 108 | 44 | 164 | 26% |

The aim was 25%. It is met with names ahead, and missed by a program that makes one call at a time.

`ls -l` with 63 paced writers took 53 s for 205,810 names, and 60 s for 230,025: about 3,900 a second, with the writers' rate unchanged. The aim of 20 s is missed in those runs. They were at low priority on 32 cores
with 70 to 140 threads waiting to run, where each request from the kernel waits its turn, and it hasn't been tried on a quiet machine. The simulation counts what is ours: fewer than one lookup in six waits.

## A wrong guess

Files that lie side by side are better taken with one wide lock, so at first we skipped any batch while the node seemed to be walking. But our own requests come back grouped by their maker, which looks
just like a walk, and the simulation showed 239 of 360 lookups waiting. Now only the program's own first lookups decide.

## What it costs

A program that looks at a few listed files and stops has had up to 128 more locked for nothing, which may recall them from their writers. A node remembers the last 10,000 names of one listing, so two programs that list at once
on one node get less of this. Through a mount nothing can be known of the names that will be made.
