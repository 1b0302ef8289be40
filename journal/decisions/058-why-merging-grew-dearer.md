# Why merging grew dearer

## The problem

In [half an hour of the main job](../measurements/archive.md#at-200000-files-a-second-which-failed) at 200,000 files a second, merging and compacting went from 3 to 6.5 µs a file, and then fell
behind. Nothing may get slower as the archive grows. We blamed the retags, for spreading over ever more leaves. **That was wrong.**

## Counting

A round costs the leaves that it rewrites, and the leader logs how many had little to change. Those counts follow from what each writer has written, and how much of that is in a round. So six writers
can stand for 480, if rounds are cut by size and not by time, here at about 1,025 files from each:

    SHOAL_LOG=shoal_server::merging=debug shoal bench ingest --dir D --nodes 3 --via library --secs 840 --rate 15000 --no-scan --no-searches \
        --set merge_delay=100s --set merge_round_bytes=1500KB --set commit_item_bytes=64KiB --set rest_time=1s

One run of each, on `ce33622`. The figures are those leaves for every thousand files, and in brackets all the bytes that merging wrote for a file.

| When a writer has made | Which at 200,000 a second is | The main job | `--change-percent 0` | `--shared-percent 0` |
|---|---|---|---|---|
| 50,000 | 2 minutes | 19 (308) | 5 (165) | 17 (285) |
| 250,000 | 10 | 27 (481) | 11 (269) | 18 (357) |
| 500,000 | 20 | 33 (600) | 17 (351) | 18 (392) |
| 750,000 | 30 | 38 (677) | 22 (411) | 18 (408) |
| 1,500,000 | 60 | 45 (798) | 29 (512) | 18 (425) |
| 2,000,000 | 80 | 47 (833) | 31 (537) | 18 (429) |

Retags and deletions have their own leaves from the first minute. Their bytes grow by half and level off, presumably as they stop sharing the pages above. **The leaves that multiply are the shared directories'.**
A writer's names sort together, so a hundred directories and 480 writers make 48,000 places where names are added. At first many places share a leaf. As the directories grow, each gets its own.

So it has a limit that doesn't depend on the archive's size: a leaf for each place. The growth slows, but had not quite ended at 80 minutes' worth. It would be the same on an empty volume, as this one was.
The real run then agreed: in its last four minutes, at 560,000 files a writer, it had 32 leaves and 659 bytes.

Our first try at this cut rounds by time, on a crowded machine. The writers couldn't keep their pace, so the counts showed the crowd and little else.

## The options

1. **[The middle level](032-the-middle-level.md), sooner.** It is made for this, but starts at 32,768 leaves, which such rounds reach only once they are late. It was there for the failed run's last minutes,
   when the lag turned round, but writers were being slowed too. It costs every cold read another tree. Not tried.
2. **Longer rounds,** so that more names share a rewrite. That happens by itself as rounds run late, until they reach `merge_round_bytes`. In the failed run they then took 10 s for 8 s of files.
3. **More writes in flight.** Since [freed leaves are reused](048-space-that-was-not-reused.md), most leaves are requests of their own. A part of a round has eight in flight, which was plenty when each was a MiB.
   `merge_parts=64` makes four times the parts. A limit in bytes would be the proper cure, and is not built.

We changed no code, and repeated the run at 150,000 files a second, which in half an hour makes about the files that the other had made when it fell behind. In its third minute rounds already took up to 4.7 s, with three cores idle, so we restarted
the leader with the third option.

| About two minutes of each | Bytes and pieces written in a round | A round took: median, longest | Each piece added, by a fitted line |
|---|---|---|---|
| `merge_parts=16` | 195 MB, 8,900 | 2.8, 4.7 s | 122 µs |
| 64 | 211 MB, 11,300 | 2.0, 3.0 s | 41 µs |

That is weak evidence. We found afterwards that the host had withheld 0.7 of the leader's eight cores during the first, and almost nothing during the second. So the default stays.

## What is still not known

The run held, with little to spare: when the host withheld 0.3 of a core, rounds took twice as long. We don't know that it would have held with 16 parts, or for another hour. Nor do we know what tipped the failed run in its 23rd
minute. Its free tree was growing and its stores' disks were nearly full.
