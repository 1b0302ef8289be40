# Pages of 16 KiB with LZ4, and one way to write a tree

## The problem
An empty tagged file may keep 100 bytes of metadata and index, and write 600. A page is also what a scattered
update rewrites and what a cold read fetches. Pages of the main tree are freed singly, so each is rounded up to 4 KiB sectors.

## Size and compression
Commit `55c40d7` has the program, `crates/tags/examples/options.rs`. It imitates the main job: 240 nodes, six rounds of
800,000 files, 5% in shared directories, 1% rewriting an earlier inode. The store is in memory. Each row is one run on a busy machine:
the sizes are exact, but the times vary by a factor of two or more. "Standard" files hold 0 to 128 random bytes.

| Page | Kept per empty file, LZ4 | zstd level 1 | Per standard file, LZ4 | zstd | Written per empty file by the sixth merge, LZ4 | Its reads |
|---|---|---|---|---|---|---|
| 8 KiB | 79 B | 75 | 211 | 181 | 126 | 10,425 |
| **16 KiB** | **75** | 41 | **159** | 126 | **153** | 7,713 |
| 32 KiB | 59 | 38 | 133 | 110 | 162 | 4,623 |

Before compression an empty file is 149 bytes. Before rounding to sectors it is 46 with LZ4 and 29 with zstd, at much the same
figure for every page size: **the sizes differ almost only by rounding.** The index adds 5 to 6 bytes.

| A 16 KiB page of empty files | Pack | Unpack |
|---|---|---|
| LZ4 | 29 µs | 4.4 µs |
| zstd | 31 µs | 16 µs |

We had guessed that zstd would cost much more to pack. It doesn't, and it is smaller. We keep LZ4 because it meets the target,
unpacks two to four times as fast (the paths of a search unpack a leaf for each hit), and is Rust, where zstd is C.
A block's first byte names its compression, so zstd can be added if space comes to matter more.
32 KiB pages keep less, but every scattered update and every cached leaf costs twice as much.

## One way to write a tree
Fresh inodes have the highest numbers, so much of a round falls into the *last leaf*. Sharing out subtrees among threads would leave
all that to one. Instead a builder takes items and whole old subtrees from left to right, and a merge cuts the key space at any key,
runs a builder for each part, and joins their unwritten right edges. Runs, index segments and the free tree use the same builder.

With 16 parts, a round of 1.6 million items in 480 runs took 0.2 to 1.2 s, and 0.7 to 2.7 s of CPU, the store's included. One of
11.6 million items in 9,600 runs took 1.5 s into an empty tree and 2.5 s into the result. Nothing larger than 23 million items was measured.

## What failed
- "Split a leaf evenly unless the new items are at its end" left leaves half full under small appends: 525 bytes of 1,024 on average.
  A node's inodes end in the *middle* of a leaf, before the next node's, and an even split carried those along for ever.
  Now the cut goes in the middle, or after the last new item if that is later.
- The builder that joins the parts took their items for old ones, so appends at the very end of the tree still split evenly.
  The same test found both.

## What it costs
A cut between parts rewrites a few pages twice, so a round may free space that it also used. Small rounds get fewer parts.
A damaged page takes all the keys between its bounds, even those that never existed: for the last leaf, that is every later inode.
