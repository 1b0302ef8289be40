# Python at the library's speed

## The problem

Scientists want to search, tag and ingest from Python. With plain system calls one process had made 2,100 files a second, since each
call waits for the mount. A node inside the process waits for nobody, but needs the cluster's keys, which are everything. So there
are both, with the same methods: `Mount` for any user, and `Node` for whoever may ingest in bulk.

## Three ways to ingest

1. **A call for each file** (`02d02ef`). It is polled on Python's own thread, and leaves that only if it must wait.
2. **The same, with mimalloc,** as the command has. `perf` had put a fifth of all time in the C library's allocator.
3. **A conveyor.** Python's thread only converts its values. A thread of ours creates the files, and looks up a directory once for a row of them.

`bench/python-ingest.py` makes files shaped like the main job's. The yardstick is `shoal bench ingest --via library` with one writer and no
searches. All are release builds on one cluster, with TLS and the store in memory. The machine was busy, so go by the ratios and the CPU time.
Thousands of files a second, in five rounds of 4 s run alternately, and five of 6 s with all four running at once:

| | Alternately | Share | At once | Share | CPU a file | Of that, Python's thread |
|---|---|---|---|---|---|---|
| The library | 135, 97, 111, 100, 83 | | 29, 49, 132, 109, 118 | | 8.4 µs | |
| A call for each | 56, 47, 43, 41, 47 | 42% | 16, 31, 67, 59, 63 | 54% | 15.7 µs | 10.8 µs |
| With mimalloc | 50, 50, 73, 48, 62 | 51% | 16, 36, 61, 68, 71 | 61% | 13.7 µs | 10.3 µs |
| The conveyor | 70, 71, 103, 70, 85 | **73%** | 17, 29, 95, 83, 98 | **72%** | 12.9 µs | 4.2 µs |

Shares and CPU times are medians, the times of the alternate rounds. Ten earlier rounds, at load averages of up to 470 on 32 cores, ranked nothing:
the library itself made between 13,000 and 93,000, and the conveyor as few as 4,400. With no core to spare it gains nothing, as the first two
rounds "at once" show.

**We chose the conveyor, and it still falls short of the library.** In one profile its thread took 6.4 µs a file and the library's writer 7.4, so
the rest is probably waiting for a second core.

We had guessed that Python's own share would be making the files up. That is under 1 µs. The other 3 are calls, and turning tags into bytes.

## On an idle machine

Later, on `accda3e` and eight cores, five rounds of 4 s gave the library 167, 169, 161, 151 and 145 thousand files a second, and the conveyor 175, 161, 177, 155 and 145. The library's count leaves out what it had
not synced when the time was up; in its last three quarters it made 149 to 205. So with a core to spare the conveyor has about nine tenths of its rate.

## What it costs

- The iterable runs up to 4 MiB ahead of the writing, and hears of a failure late. Files are still made in order, and none after one that fails.
- If a directory is renamed during an ingest, the files that follow may go on into it, as they would into a working directory.
- Handing over whole batches would have been simpler, but a source that yields a file a minute would have had them held back for hours.
  So each file is queued at once, and each side naps half a millisecond when it must wait.

Through a mount the package made 1,000 to 1,700 files a second, a median of 42% of what `bench ingest` made on that mount. It writes each file
unnamed and then links it, by whole paths, which takes more requests. We kept that: a killed ingest leaves no half file for `skip_existing` to skip.

## A search that retries by itself

A retry could start again and leave out what it has given, but must then remember every hit, and may never get further than before. Hits come in inode
order, and a node already resumes after a reused block. So the request to a mount gained one number, the last inode given, and the iterator keeps just that.

The test has a search's blocks reused after its first hit, and its next snapshot refused. It goes round until a search really was cut short.
That paid at once: when mounts began to work further ahead, its 4,000 hits were all read before the reuse, and it failed instead of proving nothing. It has 8,000 now.
