# Filling the archive

## The problem

Nothing may get slower or hungrier as the archive grows, beyond a logarithm. The largest volume so far had some millions of files, where every index fits
every cache. [archive.md](../measurements/archive.md) has what we found at three billion; this is how, and what had to change.

## How to make the files

| | |
|---|---|
| Build the trees directly, as the checker's tests do | Fast, but it shows nothing of merging, compaction or free space, which is where the bugs were |
| Run the main job | Nearly three hours, and 1.1 TB |
| **Its names and tags, in empty files, from library nodes** | 37 minutes and 162 GB |

A fill must survive being stopped. It could keep a record beside the volume, but then the two can disagree. Commits are atomic and in order, and a file's name follows from its
writer and number, so each writer finds its place by bisection instead. For the same reason any search can be checked with no second index.

The choice hid something. Empty files make small leaves, and none is ever changed again. Both of the failures in the long run of the main job come from what the fill leaves
out: scattered changes, and [leaves of several sectors](048-space-that-was-not-reused.md). Three billion files were easier than the next 350 million.

## Compaction waited for its reads

A compaction merges up to 24 files, and waited a round trip for each in turn, on connections where a merge's megabytes might be ahead of it. It now asks for a file's next
leaves before it needs them, on connections of its own (`35c7939`). That came of a rehearsal whose figures weren't kept, so we claim no gain for it. Compaction still sets the fill's
rate: 1.4 million files a second, with files piling up in the first tier and the leader's cores 40% idle.

## A cache that dropped what it had just read

At a billion files a rare tag AND a huge one took 90 ms, where the rare one alone took 4. The search fetches the huge tag's leaves for 64 files at once, and a test counts its reads, so we first
suspected the number of sorted files. But with a cache of 2 GiB instead of 8 MiB, 121 ms became 24.

The cache resists scans: a page that hasn't been used again gets only a small share of it, by default 3%. That is 15 leaves, once the cache has filled. So what was read ahead was thrown out, and read again, a round trip
each. The test's cache was empty, and on one machine a read costs too little to notice.

| A station AND the commonest instrument, median | Inodes | Paths |
|---|---|---|
| During the fill, near 2 billion, run alternately: 3% for new pages | 118, 120 ms | 160, 158 ms |
| Half | 49, 32 ms | 58, 64 ms |
| At rest at 3 billion: 3% | 99 ms | 123 ms |
| Half, with other changes to searching | 15 ms | 24 ms |

Before this and the other changes to searching, at rest at a billion files, that search took 95 ms for paths (p99 142); the largest survey gave 0.6 million paths a second; and two huge surveys with no file in common took 2.6 s.

We chose half. The search could have held the leaves itself, but every other reader that fetches ahead would have needed the same. It costs half the room for pages that are used
often, in the server too; we have not measured that by itself. The test now also searches with a full cache, and without the change takes 79 reads for 52.

## What we got wrong

We expected failover to grow with the catalog, and a path to cost much more once the inner pages outgrew the server's cache. The first didn't move, and the second went from 16 ms to 21.
