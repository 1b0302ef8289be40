# Merging's cost for a file, as the main job ages

## The problem

[Journal 58](058-why-merging-grew-dearer.md) found that merging wrote 481 bytes for a file in the main job's tenth minute, and 833 in its eightieth, because each writer's names in each shared directory come to have a leaf of their own.
The aim is that bytes and processor time stay within 20% over that span, and the bytes never pass 481. Since then, the middle level has come to start by cost, and not at 32,768 leaves. Is that enough?

## The method

It is journal 58's: six writers stand for 480, and a merge begins when about 1,025 files from each are waiting. The setting that cut rounds by size is gone, so half of `backlog_bytes` does that now. Rounds had 6,100 to 6,400 files.

    bench/aging.py target/release/shoal 830

Every file has 64 bytes here, about the mean of what the standard job keeps in its inodes, so that the volume stays small. The second minute is a check on both changes: it gave 307 bytes, and journal 58 had 308.

We first meant to take the processor time from the server's bulk threads. But they also compact, and a fifth of their time was a timer that looks over the filters of names. So a server now counts the time inside its
merges, as the mark `merge_nanoseconds`, which every benchmark's JSON has. It leaves out the threads that talk to the stores.

## Measured

Bytes written for a file, and its microseconds. One run of each, on a very busy machine.

| Minute | Journal 58 | No middle level (`deferral=never`) | As we found it | With [journal 83](083-one-middle-level-or-tiers.md)'s rule, and cheaper leaves | And with digests in front of leaves |
|---|---|---|---|---|---|
| 2 | 308 | 328, 3.2 | 307, 3.4 | 315, 3.5 | 321, 3.8 |
| 10 | 481 | 450, 5.2 | 348, 4.4 | 346, 4.1 | 354, 4.5 |
| 20 | 600 | 540, 5.8 | 361, 4.8 | 353, 3.9 | 367, 4.9 |
| 30 | 677 | 612, 6.5 | 368, 4.4 | 357, 4.2 | 377, 4.8 |
| 60 | 798 | | 380, 4.7 | 368, 4.4 | 389, 4.8 |
| 80 | 833 | | 386, 4.7 | 377, 4.6 | 398, 5.4 |
| From 10 to 80 | +73% | | +11%, +7% | +9%, +13% | +12%, +18% |

**The aim was met before we changed anything, and the middle level is why:** without it, the old growth is back. With it, the leaves of names that are rewritten for a thousand files go only from 2.5 to 3.8. Other leaves stay at 16.
Most of what still grows is the pages above the leaves, from 12 to 17, as retags stop sharing them. That ends at one path for each change.

The machine's load changed during a run, which could hide a rise in the time. So we also ran a young volume beside the old one's last minutes. Its tenth minute took 4.3 µs against the old one's 4.7, and in the next column 4.2 against 4.6.

The last column has no such control, and its 18% is near the limit: its time was 5.1 µs in the fortieth minute and 4.8 in the sixtieth, so the noise is about a third of the allowance.

Six writers make only two shards. So this doesn't show what hundreds of shards cost.

## Cheaper leaves

In a profile of the old volume, a fifth of merging's time was compression, and two things were needless. Each item that a leaf carried over was compared with four bounds, where one will do. And a full leaf that grew by a few bytes was cut in two,
and then decoded and encoded again to join the pieces, which took up to 9%. With both mended, a retag over a billion files took 86 µs instead of 101, run side by side, and wrote the same bytes. The rest of the profile is flat.

## Draining a backlog

With 240 library nodes on one machine, we held merging for 27 s at 100,000 files a second, and let one server with six threads drain the 2.7 million files. That took 1.0 s, at 1.6 µs a file; with `--random-names`, 1.1 s and 1.8 µs.
Over those whole runs, merging was 1.7 of the server's 17 µs for a file, and 1.9 of 25. So on a young volume, making it cheaper would gain the server little, and we stopped there.
