# Lists of inodes as Rice codes, in an ordinary tree

## The problem
Ten billion index entries are rewritten once for each tier. The main job's tags are of four kinds: a `survey` covers long stretches of
inodes, an `instrument` is spread at random, a `station` has 100 files far apart, and a `cast` has one. The aim was at most 1.5 bytes an
entry for values that many files share, decoded at 50 million a second or more, with a way to skip for AND.

## The structure
A segment is a tree like any other. An item is a list of up to 1,024 inodes, keyed by the tag and the list's *last* inode. So a seek is
the skip, a compaction can stop and resume at any entry, and there is no dictionary of terms or skip list to write, cache and check.
A list of one addition has no value at all.

## The encoding
Commit `55c40d7` has the program, `crates/tags/examples/options.rs`: 16 million entries of 4.8 million files, compacted into one segment.
Sizes are bytes an entry after LZ4, keys aside. Speeds are millions of entries decoded a second, from one run on a busy machine.

| | `instrument` | `station` | `survey` | Speed, in that order |
|---|---|---|---|---|
| Gaps as varints | 1.10 | 2.62 | 0.02 | 268, 118, 379 |
| Gaps bit-packed, 128 at a time, with SIMD | 1.02 | 2.38 | 0.01 | 873, 480, 1,023 |
| Roaring | 2.03 | 4.09 | 0.02 | 91, 26, 94 |
| **Gaps as Rice codes** | **0.77** | **2.14** | **0.01** | 179, 132, 187 |

Rice codes are the smallest, and fast enough: a whole scan gives 30 to 47 million hits a second, so decoding is at most a quarter of it.
Bit-packing pays for the largest gap of each 128, and Roaring 16 bits for each inode of a sparse list. Long stretches needed no code of their own,
because LZ4 removes them. The parameter comes from the mean *width* of the gaps, and a gap too large for it is written out, so the jumps between
nodes' inodes don't spoil a list. No encoding brings a `station` to 1.5 bytes, since its gaps are tens of thousands.

The whole index, keys and unique values included, is 1.6 to 1.7 bytes an entry, or 5 to 6 a file.

## Compacting and searching
One thread compacts 480 chunks at 3.3 to 5 million entries a second, and six sorted files at 8 to 9 million. The main job needs 1.3 million
for each tier. Looking a tag up in 480 cached chunks takes 1.4 to 2 ms.

## What failed
- We expected comparing tags in one heap to be most of a compaction's time. A second heap, of inode numbers alone, made no difference that could be
  told from noise (3.5 to 4.8 million a second before). It stayed because it needs no ordering of its own.
- A search gives what it has before it waits for the disk. It first judged that by the leaf's upper bound, but the next position nearly always
  lies between the leaf's last item and that bound, so it read on through a huge tag before giving anything. A test that counts reads found it.

## What it costs
A rare tag AND a huge one decodes a whole list of the huge one, in each file that overlaps, for each rare file: 3 to 9 ms for 100.
Shorter lists would make that cheaper and the index larger.
