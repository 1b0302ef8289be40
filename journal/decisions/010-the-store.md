# The store: one task a connection, few large files, and a bound on what is unflushed

## The problem
Every byte of the volume passes through the store. The main job asks it for about 100,000 small
reads and 1,000 to 3,000 flushes a second, beside merges that write hundreds of megabytes at a time.
A sync is two flushes, and must take under 250 ms at the 99th percentile. A flush covers what *every*
client has written, so whatever a merge leaves in the page cache is on the path of every sync.

All figures are from `crates/store/examples/load.rs`: 240 clients, TLS on, real flushes, a 32-core
virtual machine. It was shared with other work (load average 8 to 46) and its disk's speed swung, so
each option ran twice, alternately, and both results are given. Trust only the large differences.
Options without a commit differ from the tree by one constant or condition.

## Reads
Cached reads of 4 to 20 KB, offered at 100,000 a second. Processor time for one read, in µs:

| | Store, singly | Client, singly | Store, 8 at once | Client, 8 at once |
|---|---|---|---|---|
| Every read on a blocking thread | 145, 132 | 148, 138 | 119, 110 | 49, 47 |
| **`RWF_NOWAIT` on the connection's thread** | 43, 42 | 138, 116 | 19, 15 | 39, 33 |

With blocking threads it reached only 16,000 to 27,000 a second. That is what *cold* reads still cost.
The client's time for a single read includes the benchmark's own sleep between reads.

Two guesses were wrong, and were taken back:

| | Store, singly | Client, singly | Store, 8 at once | Client, 8 at once |
|---|---|---|---|---|
| As it is | 44, 45 | 147, 147 | 19, 19 | 39, 40 |
| A 64 KiB buffer under TLS (`cf6f41a`) | 42, 47 | 132, 158 | 19, 19 | 37, 38 |
| And a lone read sent by its caller's thread (`ccaaac3`) | 52, 51 | 133, 133 | 23, 22 | 44, 42 |

TLS is not where the time goes either: without it, one run gave 43, 132, 14 and 28 against 46, 145,
16 and 33. What pays is asking for several blocks at once, which makes each about three times cheaper.

## Flushes
1,200 commits of 96 KiB a second, a journal that writes and flushes without a pause, and a merge of
384 MiB every other second. A commit's write and flush, 99th percentile, in ms:

| | ext4 without a journal | ext4 with one, on a loop device |
|---|---|---|
| Leave it all to `fdatasync` | 34, 35 | 164, 13 |
| Start writing back each large write at once | 23, 157 | 358, 216 |
| Let at most 32 MiB of large writes be unflushed | 28, 91 | 189, 20 |
| **Both** | 30, 15 | 48, 37 |
| Both, with 8 MiB | 37, 13 | 32, 58 |

We expected early writeback to be enough. It only starts the work sooner: when the disk is slower
than the merge, the backlog is the same. With both, no run of eight was above 58 ms, and each of the
other options had one above 160. With 32 MiB the journal's flush took 5 to 41 ms at the 99th
percentile, a fence 5 to 64 ms, and confirming the lead under 10 ms.

The same load, scattered over 64 places 8 GiB apart:

| | Without a journal | With one |
|---|---|---|
| Chunk files of 1 GiB | 254, 313 | 803, 1,200 |
| **Of 1 TiB** | 10, 26 | 348, 350 |

A round pays one `fdatasync` for each file that it touches. 350 ms on the loop device misses the
target; we don't know yet whether the scattering or the machine's other work caused that.

## What we chose, and what it costs
- **Chunks of 1 TiB.** Writes to one chunk share its inode's lock. One client wrote and flushed
  256 MiB in 0.3 to 0.9 s.
- **A connection's changes land in order, one at a time.** So a flush needs no bookkeeping to follow
  abandoned writes, and writes that are sent again after a restart end in the same contents. The cost:
  a small write waits behind large ones *of the same handle*. A journal needs a handle of its own.
- **A failed write or flush stops the store.** Clients still hold what wasn't flushed, and give it to
  the next one. A host that runs out of space thus costs time, and no data.
- **Rollback is detected without a further `fsync`.** The count of flushes is written into each dirty
  chunk's header, and becomes durable with the data. Clients remember the highest that they were told,
  and show it when they reconnect; a store that has less shuts everybody out, durably. It takes a
  client that outlived the rollback, and until that client is back the store serves those who know no
  better. One old chunk file among new ones is left to the checksums.
- **`Store::device` is the NBD client over a pipe**, so unit tests and clusters run the same code.

Eleven bugs were planted one at a time, among them a fence that doesn't wait for a write under way,
a discard that is sent again and a flush that overtakes a write. The tests caught each.
