# Scattered changes: one middle level, or levels in tiers

## The problem

A retag somewhere in the archive, or a random name in a huge directory, has a leaf to itself: some 10 KB to write for a change of 30 to 200 bytes.
[Journal 32](032-the-middle-level.md) put a middle level in front of the leaves. It dismissed tiers without building them, and its figure for a billion files was arithmetic.
Each shard has its own level now, and a rule decides what waits (`tree/deferral.rs`). So we built the rival, and measured both as the volume grows.

## The options

**Straight.** Every merge rewrites every leaf that it touches (`deferral=never`).

**One middle level for each shard.** Every merge reads it and writes a new one. A leaf that gets `r` bytes in a merge is rewritten once `sqrt(2 × page × r)` have gathered.

**Tiers for each shard** ("Add levels in tiers as a rival to the middle level…"). A merge writes its runs as a new level, and four levels of a size become one. Each merge also
sweeps the next stretch of the shard into the leaves, at the pace that lets 2 KB gather for a leaf (1 KB for retags over a billion files). Its merges balanced their ledgers before the real catalog,
but nodes and the checker could not read it, and it could not get round damage.

We did not build **buffers in the leaves' parents.** A buffer is rewritten whenever a change arrives under its parent. At a billion files, a merge brings a parent about one retag. So a retag would rewrite a whole
buffer instead of a leaf, and to gather even one change for each of its hundred leaves, that buffer is as large as a leaf.

## Measured

    cargo run --release -p shoal-tree --example scatter -- 50000|random NODES ROUNDS files=COUNT [deferral=never] [tiers=BYTES]

This is the real merge and catalog, over a store in memory whose processor time is counted. A round is three seconds of the whole cluster. **We did not build a billion files.** The example builds the
share of `NODES` out of 240 and gives it that share of the changes and of the cache, so each leaf and each parent gets what it would in the whole. As a check, at a billion files a tenth of the volume (100 million real inodes)
gave 10,314 bytes and 94 µs, and a sixtieth 10,310 and 88. The figures are of the second half of the rounds, one run each. The machine was very busy, so trust the bytes, and the times only as ratios.
A lookup is of one key with nothing cached, and its answer is checked. Leaves had no digests in front of them yet.

50,000 retags a second, which is twelve times what the main job makes at the peak:

| Files (really built) | | Rounds | Written for each | Read | Processor | A lookup: trees, pages |
|---|---|---|---|---|---|---|
| 30 million (1) | Straight | 30 | 6,880 | 6,468 | 56 µs | 1, 3 |
| | Middle | 100 | 2,232 | 2,064 | 18 µs | 2, 6 |
| | Tiers | 160 | 1,037 | 1,092 | 8 µs | 4.4, 9.7 |
| 100 million (3.3) | Straight | 30 | 8,045 | 7,598 | 69 µs | 1, 4 |
| | Middle | 240 | 4,120 | 3,764 | 33 µs | 2, 7 |
| | Tiers | 330 | 1,132 | 1,236 | 10 µs | 5.7, 15.2 |
| 1 billion (17) | Straight | 100 | 10,310 | 8,956 | 91 µs | 1, 4 |
| | Middle, which doesn't form | 100 | 10,310 | 8,961 | 88 µs | 1, 4 |
| | Tiers | 1,600 | 2,064 | 2,191 | 16 µs | 7.4, 18.8 |
| 3 billion (50) | Middle, which doesn't form | 100 | 11,525 | 10,071 | 106 µs | 1, 4 |

400,000 new files a second with random names, in 240 directories. The cost of a file includes its inode. The directories grow by 5,000 names in each round.

| Names in each at first (directories built) | | Rounds | Written for each | Read | Processor | A lookup: trees, pages |
|---|---|---|---|---|---|---|
| 500,000, so 120 million in all (4) | Straight | 80 | 3,432 | 3,152 | 27 µs | 1, 3 |
| | Middle | 80 | 550 | 449 | 5.2 µs | 2, 6 |
| | Tiers | 80 | 295 | 245 | 2.6 µs | 4.5, 10 |
| 4.2 million, so a billion (4) | Straight | 12 | 10,925 | 10,150 | 90 µs | 1, 3 |
| | Middle | 240 | 1,200 | 1,054 | 12 µs | 2, 7 |
| | Tiers | 240 | 424 | 383 | 3.6 µs | 5.8, 14.4 |
| 12.5 million, so 3 billion (2) | Middle | 400 | 1,882 | 1,690 | 19 µs | 2, 7 |

Forcing the middle level on retags over a billion files (`deferral=always`) wrote 61,351 bytes for each, so the rule is right to stay out.

## The choice

**Tiers are the cheaper to merge, by two to five times. We keep the middle level all the same, because of what readers would pay.** At a billion files a cold lookup of an inode would read 19 pages instead of 4, and a search does
one for every file that it returns. Searches and a cold `stat` must not get slower. A filter for each level would spare most of those reads, but every node would first have to read the filters, and they do nothing for a listing. We did not build them.

What the choice costs:

- **A scattered change does get dearer as the volume grows, up to a limit:** one leaf and the pages above it. At the main job's own 4,000 changes a second over a billion files, that was 12,333 bytes and 128 µs each,
  or 50 MB a second and half a core. Retagging 50,000 files a second all over a billion takes 500 MB a second and four or five cores, which helping servers share. Tiers would take 100 MB and one core.
- Random names grow dearer with about the square root of their directory's size. At the peak, with four million names in every directory, merging takes about five cores.

If scattered changes at such rates turn out to be what users do all day, tiers with filters are the next step.

## What the comparison found wrong with the rule

Inodes used to wait under any parent whose changes, in this one merge, promised that four would gather for a leaf. But that count is a small random number, and a shard has thousands of parents.
At 200 million files a few always passed by chance: every reader looked in a second tree, to save nothing. At 100 million, parents kept failing by chance, and rewrote leaves whose changes had only begun to gather.

Bytes written for a retag, and in brackets the trees that a lookup reads:

| Rule | 100 million files | 150 | 200 |
|---|---|---|---|
| Four changes, by each merge's count | 5,864 (2) | 8,229 (2) | 8,533 (2) |
| The same, but to begin, a parent needs two standard deviations to spare | 7,671 (2) | | 8,546 (1) |
| That, and a parent that has begun goes on down to two changes | 4,124 (2) | 6,158 (2) | 8,446 (1.5) |
| **That, and once a shard's readers look in the level, two changes do for all its parents** | 4,120 (2) | 5,067 (2) | 8,544 (1) |

Asking for proof alone made things worse, as parents still dropped out and were now slow to return. The last rule follows the cost: readers pay for a shard's level once, however much is in it.
We also tried letting 1.4 times as much gather, and retags wrote a tenth more, so the square root stands.

The random names showed another fault. A job was cut into parts by the size of its runs, and a shard can split only between parts. A few pages of random names that rewrote thousands of leaves were one part, so the shard never split:
merging straight, a job took 2.3 s of processor. The last merge's work now counts too, and the same run made seven shards, whose longest job took 0.55 s.
