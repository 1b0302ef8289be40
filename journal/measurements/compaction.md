# Compacting the tag index

The leader merges commits' chunks into a sorted file a few times a second, and each tier's oldest files into one of the next.
`shoal compact` has it merge all sorted files into one now, which drops what deleted tags still take. It does that by itself when the index
is at rest and half its entries would cancel.

Unless said otherwise, this is `accda3e` on an 8-core virtual machine that ran nothing else, with TLS on and the store **in memory**.
Every answer was checked and none was wrong, and every volume checked clean.

## Keeping up with a million files a second

    OWN="--via library --nodes 240 --payload 0 --shared-percent 0 --change-percent 0 --no-searches --no-scan --no-reads"
    shoal bench ingest --dir D $OWN --secs 30

Three runs of `dbcb282` on **32** cores that ran nothing else. Rates are thousands of files a second, with 3⅓ tags each.

| Mean | By quarter | Most chunks waiting |
|---|---|---|
| 2,599 | 2,519; 2,667; 2,636; 2,573 | 369 |
| 2,898 | 2,753; 2,925; 3,006; 2,907 | 379 |
| 2,903 | 2,657; 2,941; 3,024; 2,990 | 438 |

On eight cores the writers make only 500,000 to 515,000. [The journal](../decisions/040-compaction-that-keeps-up.md) tells how it came to keep up, and [archive.md](archive.md#the-fill) has the rate once there are many tiers.

## Overload, and a held backlog

    bench/backlog.py run target/release/shoal RESULTS overload-fast-compaction overload-unscaled-compaction

240 nodes offer 400,000 files a second, and `compact_entries_per_s` lets compaction take half of that. Rates are for the second half of each run,
and those of single nodes for all of it.

| `backlog_entries` | Taken, mean | Worst and best second | Slowest and fastest node |
|---|---|---|---|
| 2 million, or 3 s of compaction | 200,600 | 149,000 and 246,000 | 768 and 913 |
| | 199,500 | 166,000 and 238,000 | 776 and 910 |
| The default, which is 12 s at that speed | **154,300** | **119,000** and 230,000 | 596 and 703 |
| | **147,100** | **105,000** and 222,000 | 579 and 656 |

![With the limit scaled down](plots/overload-fast-compaction.svg) ![With the default limit](plots/overload-unscaled-compaction.svg)

**The last two rows are a miss.** Writers overshoot, and then fall well below what compaction can take, though it never idles. So if you limit it, or its disk is that slow,
set `backlog_entries` to about three seconds' worth. [performance.md](performance.md#the-backlog) has smoother runs, at a twentieth of this rate.

    shoal bench ingest --dir D $OWN --writers 1 --secs 50 --rate 300000 --hold compaction --hold-at 10 --hold-until 5000

Held for 24 s, the backlog grew to 6,411 chunks, and writers slowed from 300,000 a second to 76,000. Three seconds after it was let go, 73 chunks
were waiting, and the writers then caught up at up to 670,000 a second.

## The largest compaction

    shoal bench compact --dir D --stages write,compact,check --nodes 32 --files 40000000 --shared 28 --unique 0
    shoal bench compact --dir D --stages write,compact,delete,check --nodes 24 --files 10000000 --shared 1 --unique 8
    shoal bench compact --dir D --stages write,compact,check --nodes 16 --files 1000000 --shared 1 --unique 4 --value-bytes 1024

It merges the whole index into one file, and kills the leader half way. Meanwhile one node retags a file and syncs, and another searches, each
up to 100 times a second. Memory is the peak that the kernel saw for the **whole process**, in a leader that was elected just before,
so that its cache doesn't hold the main tree.

| Two runs of each | Common values | Unique, 17 bytes | Unique, 1 KiB | Aim |
|---|---|---|---|---|
| Entries | 1,120 million | 90 million | 5 million | Billions |
| Size | 484 MB | 1.5 GB | 4.2 GB | |
| Time, failover included | 27; 31 s | 27; 31 s | 11; 12 s | |
| Memory of the larger of the two leaders | 69; 59 MiB | 131; 118 MiB | 133; 164 MiB | 256 |
| Sync p99 before, during and after, ms | 2.7, **8.1**, 3.6 | 3.1, **9.7**, 2.8 | 22.5, 27.6, 3.4 | Within 2× |
| The second run's | 2.9, **11.8**, 3.0 | 3.4, 3.7, 3.2 | 13.8, **32.7**, 8.0 | |
| Search p99 likewise | 2.7, 3.1, 2.2 | 3.3, 4.0, 2.9 | 3.6, 3.7, 3.0 | Within 2× |
| The second run's | 2.8, 2.8, 2.2 | 3.7, 3.4, 3.5 | 4.5, 4.5, 3.9 | |
| Most chunks and sorted files meanwhile | 38, 11 | 50, 16 | 58, 9 | Flat |
| Longest time between published slices | 0.22; 0.27 s | 0.93; 1.1 s | 0.22; 0.22 s | |
| The same, across the kill | 1.8; 1.8 s | 2.6; 2.8 s | 1.8; 1.9 s | 10 s |
| Most that the index grew by | 24; 21 MiB | 94; 96 MiB | 0.2; 0 MiB | Little |

- **Sync p99 missed its aim in four runs of six,** at up to four times what it was before, and in a fifth it was eight times what it was after. We haven't found why.
- More than 1.1 billion entries have not been tried.
- Besides what the index grows by, a compaction needs room for the slice that it is writing and for any that are being published, and what it has freed rests for `rest_time`.
- Only the tier just below the largest compaction waits for it. Writers are slowed once 24 files have gathered there.

**Deleted tags.** With nine files in ten deleted, the index went from 1.5 GB to 161 MB by itself, 39 and 43 s after the last deletion.

**Size.** A value that one file in four has takes 0.43 bytes an entry, keys and pages included; the aim is 1.5. [A value of few, scattered files](../decisions/012-lists-of-inodes.md) takes
more, and a unique one about its own length. The main job's mixture came to 1.3 to 1.5 bytes.

## A slow scan of a large sorted file

    FILES="--dir D --nodes 10 --files 3000000 --shared 1 --unique 4 --value-bytes 1024"
    shoal bench compact $FILES --stages write --set page_bytes=64KiB --set rest_time=0s --set pool_bytes=512MiB --set backlog_entries=1MiB
    shoal bench compact $FILES --stages compact --set rest_time=0s --set pool_bytes=1GiB
    shoal bench compact $FILES --stages scan --slowness 1 --set rest_time=0s --set pool_bytes=1GiB
    shoal bench compact $FILES --stages scan,check --slowness 1

The settings of the first step only keep the volume small. The index is then one sorted file of 12.5 GB, here on a real disk; compacting it took 27 s and 192 MiB.
**The aim of 50 GB has been run only [on an earlier build](../decisions/042-a-range-that-cannot-be-starved.md#at-50-gb).** Three nodes scan the file, each stopped for half of the time. Meanwhile the leader compacts all of it
again and again, five times in one run and nine in the other, and another node writes 11 and 18 GiB. Each answer is compared with what the directories hold, and the retry error counts as a failure.

| Scan | Results | With no rest | With default settings |
|---|---|---|---|
| Every unique value, in order, as `shoal tags KEY` lists them | 12,000,000 | Exact; 121 s, 17 restarts | Exact; 121 s, 4 restarts |
| A search for a prefix that all those values have | 3,000,000 | Exact; 94 s, 18 restarts | Exact; 209 s, 18 restarts |
| One common tag, taken over a minute | 749,829 | Exact; 2 restarts | Exact; 2 restarts |

The first reads the whole file, and goes on from where it was after each restart. The second can't: compaction overtakes it, and its
answer comes from [trying the files one by one](../decisions/042-a-range-that-cannot-be-starved.md).

## In the tests

| What | Where |
|---|---|
| Ten times the input takes no more memory | `tags/tests/memory.rs` |
| Spare space, small compactions beside a large one, a failover | `sim/compaction.rs`, `sim/failover.rs` |
| A search whose blocks are rewritten; a range that is always overtaken | `sim/searches.rs`, `sim/compaction.rs` |
| Deleted tags give their space back | `sim/space.rs`, `e2e/compact.rs` |
| Bytes an entry | `tags/tests/index/cases.rs` |
| Held compaction slows writers, then stops them, and drains | `sim/backlog.rs` |
