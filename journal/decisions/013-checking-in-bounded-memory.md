# Checking in bounded memory

## The problem

Most of what the checker must show relates two things that lie far apart: an entry and its inode, a
tag and its index entry, a sector and its one owner. A full volume has some 26 billion sides of such
relations. The checker may use 8 GiB, and should read 5 million files a second.

## The options

1. **Hold them in a map** and cancel one side against the other, as `fsck` does.
2. **Look each one up.** A random read for each of 10 billion tags. Not tried.
3. **Sort them on a scratch disk.** It needs terabytes beside a volume that it mustn't write to. Not tried.
4. **Add up hashes**, one side positive and the other negative, in 131,072 buckets. Only if a bucket
   isn't zero, read the volume again and hold the facts of that bucket alone.

The first is the fourth's second pass with every bucket chosen, which is how it was measured. The
volumes were built directly, all merged, in the main job's shape: 1,000 files a directory, 3⅓ tags a
file, a sector of data for one file in twenty (sparse, so read but not from a disk). They lay in the
page cache, on 32 cores that other work was loading heavily, so trust the processor times over the clock.

| Files | Map: memory, processor time | Sums: memory, processor time |
|---|---|---|
| 2 million | 1,437 MiB, 35 s | 235 MiB, 6.9 s |
| 10 million | 6,923 MiB, 245 s | 253 MiB, 31 s |
| 40 million | not run | 249 MiB, 119 s |

## The choice

The fourth (`check/src/balance.rs`). Three things don't fit it directly.

**Space.** A hash for each sector would be 500 billion hashes for an empty volume. Instead a claim
counts +1 at its start and −1 at its end, and the volume's extent the opposite: every sector has one
owner just if all addresses come to zero. We first meant to bucket by address, and to cut extents at the
buckets' borders. But a 2 PiB volume has its metadata in the first few hundred gigabytes, so nearly all
would land in one bucket. Hashing the *ends* spreads them evenly and needs no cutting. The ends that are
left over bound the damage exactly, and a third pass asks who claims what lies between.

**Loops.** Inode numbers can't fall all the way round a loop, so only a directory whose parent has a
higher number is followed upwards, by Brent's method.

**Unmerged runs.** A cursor on each of 36,000 runs is over 500 MB of pages for one worker. Runs are
folded one at a time into a window of keys, which shrinks to fit.

## What we got wrong first

Half of all processor time was one addition: each bucket is a cache miss. With 10 million files, run
alternately three times, user time was 28 to 30 s as first written; 17 to 18 s with 4,096 buckets; and
17 to 18 s with all the buckets but the additions made 256 at a time, so that their misses overlap. We kept the
last, because on a full volume one of 4,096 buckets would take over 400 MB to name. That is 1.9 µs a file
with the kernel's share; the clock showed 4 to 6 million files a second on the loaded machine. (The
table above is from before this.) Larger reads and fewer allocations came later (`e0e915e`), and [size.md](../measurements/size.md) has what it takes now.

The third pass first asked only about the first sector of a bad stretch. Two neighbouring blocks, freed
wrongly from different trees, are one stretch, and the second tree went unnamed.

## What it found

Its first test on volumes that two real nodes were churning when the power went found two bugs in the
node. A directory removed while open still took new names, which nothing could reach. And two nodes could
trade two locks for ever (entry 06). After the fixes, 360 such crashes all checked clean.

## What it costs

A damaged volume is read up to three times, though its data only once: 11 s for 40 million files with a
leak, a lost entry and a stray tag, each named. A flood of damage is always *found*, but named only for
the buckets that fit in 256 MiB, which on a full volume is about seventeen. An item that nothing else refers
to, such as one lost update of a file's time, shows in the ledger and can't be named. Sums can't tell the
order of a tag's entries, only their total. The free tree is one job, and so is one directory however large.
