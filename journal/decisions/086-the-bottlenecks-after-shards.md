# The bottlenecks after shards, in turn

Unless it says otherwise, each figure is from one run of the main job on separate virtual machines, without link-time optimisation: servers and clients of 8 cores, stores of 4, and a round trip of 2 to 3 ms.
Their hosts withheld up to a third of a machine's time now and then. Every answer was checked, and none was wrong. [performance.md](../measurements/performance.md) has the final figures.

## 1. A job took a second, mostly in small writes

The first build with [shards](085-shards.md) took 215,000 files a second from 240 library nodes, with one server and up to 8.3 s of lag. Freed leaves are reused, so most pages are a request of their own,
and a part of a job had eight in flight. Now writes are in flight by bytes, on threads and connections of their own, and a store takes the small writes that are waiting together.
With that and four servers, a job took 0.15 to 0.35 s, and the lag was 3.4 s, of which 3 are the deliberate delay.

The store's change had a fault, which its conformance tests caught. A fence waits for the write that is under way, and the whole batch had become that write. Now the batch stops at the next write.

## 2. Every part looked at every run

A held backlog of 10.8 million files in 43,638 runs drained at only 490,000 files a second on one server. Each part of each job went through all the job's runs, though few touch it.
A part now passes over the others. Scattered ranges also count as work now, so that the shard with the shared directories splits.

| 16 million files held, in 24,000 runs | Drained in | Files a second | Merging threads busy, of 6 on each |
|---|---|---|---|
| One server | 10.9 s | 1,460,000 | 2.6 |
| Four | 4.6 s | 3,500,000 | 1.7 to 2.2 |

One server drains at 3.7 times the peak. Four are only 2.4 times as fast, where we aimed for 3. No server was short of processor, and no store was over 30% busy.
A server has one job for each thread, and a job spends about half its time waiting for the disks. A shard's jobs also run one after another, so a drain of a few seconds ends with most servers idle. We didn't tell those two apart.

## 3. The leader's locks

With merging out of the way, the rate stuck at 215,000 to 280,000, with the leader's session threads 70% busy and its helping servers nearly idle. Worse, on one machine the day's work had made the library *slower*.
These are three runs of each, alternately, on 32 cores that ran nothing else, with link-time optimisation, 240 nodes and no pacing:

| | By library, 25 s | Longest lag | Sync p99 | By mount, 20 s (two runs) |
|---|---|---|---|---|
| Before the defects were mended (`b80757e`) | 400,000; 520,000; 541,000 | 21.5; 10.4; 6.3 s | 499; 529; 230 ms | 73,000; 75,000 |
| With those mends, and shards | 371,000; 392,000; 387,000 | 3.2; 3.3; 3.2 s | 99; 78; 79 ms | 73,000; 74,000 |

**We first blamed the shards, and then the lack of link-time optimisation. Both were wrong.** A build with the mends and no shards was as slow, and the table above has the optimisation on both sides.
The profile showed the session threads spinning on the locks' mutex for 12% of the leader's time, where it had been about 4%. [The new lock table](072-a-bounded-step-for-every-lock-request.md) bounds the worst request, and makes the usual one dearer.

- Waking another thread is a system call, and grants and recalls did it while they held the mutex. Now they note whom to wake, and do it afterwards.
- 240 nodes used only four threads, however large the machine. Now it is up to eight.
- Above all, [a path takes one request](081-a-path-in-one-request.md), which halved the grants.

We measured those together: 563,000 on a busy machine. On separate machines 400,000 was then held with the leader 28% busy, and without pacing the rate settled at 935,000.

We also wondered whether the leader's network tunnel, which runs in user space on those machines, was full. It was at 50 to 56% of a core, so it wasn't.

## 4. Mounts ask for twice as much

Through 240 mounts the peak was only just held. A retag took 72 ms, since the kernel looks up one name at a time, and the leader was 62% busy.
With [the caller's whole path](082-a-mount-reads-its-callers-path.md) and [releases in batches](092-giving-back-sooner.md), a retag took 31 ms and the leader was 47% busy.

## 5. A failover

The machine was cut off, and then lost its power, so that nobody got a reset. A helping server's loss didn't show in any sync: the slowest of each second stayed under 125 ms for the next ten.

| The leader is lost at 400,000 files a second | `leader_timeout` | Loading the state | Longest sync |
|---|---|---|---|
| 240 library nodes | 1.5 s | 0.45 s | 2.42 s |
| 240 mounts, which also look for the successor four times as often | 1 s | 0.42 s | 2.22 s |

The lag was normal within two seconds. [65](065-a-leader-that-lacks-a-store.md#could-elections-be-quicker) kept the timeout at 1.5 s because no value could then have met the aim of 2 s. A second still outlasts two lost packets in a row.
The rest of the stall comes after the new leader is up: every node makes a new TLS connection, and declares all its locks before it may commit.

## 6. Compaction, far beyond the peak

Filling a volume with empty files, five servers took 3.3 million a second for the first three minutes, and about 2 million after that, where one leader had taken 1.4 million. Merge lag stayed near 3 s.
Writers were slowed by the index: each tier above the first has one compaction at a time. That is five times the customer's peak, so we left it.

## 7. A lag that was the machine's

On one machine, three long runs at 400,000 held the rate but lagged by up to 20, 29 and 33 s, while an unpaced run at 700,000 lagged by 3.8. **We blamed the disk, and were wrong:** it was 22 to 39% busy while the lag was worst.

The lag was high for just as long as the machine's free memory was falling, as the store's files filled the page cache. The machine is virtual, and the first touch of a page is slow. The unpaced run had followed another, in memory that had been used.
So we touched 107 GiB first, and ran again. The lag was 3.2 to 3.9 s throughout. Syncs still took 490 ms at p99, on one disk that was up to 80% busy.

It does show a weakness. In the last of the three, both helping servers were dismissed as too slow, when the whole machine was slow.

## 8. The customer's day

We filled a volume with 3 billion files and 10 billion tags in 23 minutes, on 32 stores of two cores and five servers. Then 240 mounts on 24 machines ran the main job at 400,000, with `--change-earlier`.

**The half-hour run left no report.** In its 21st minute the host took a client's machine away, and the benchmark fails as a whole when it loses one. By then it had made about 490 million files, and outlived a helping server and the leader.
There was time for only ten minutes more, on the same volume. It made 354,000 files a second, with 4 to 6 s of lag, and none of 38,430 answers was wrong.

- **Freeing is the next backlog.** From the fourth minute more than `backlog_extents` were waiting, and writers were slowed for it, with a pressure of up to 0.2. Nearly every retag of an old file frees a leaf of its own. We haven't profiled it.
- **A retag took 94 ms.** Writers wait for their retags, so that alone caps 480 of them at about 350,000 files a second. We first put it down to cold caches. But the same machines then ran for ten minutes on an empty volume,
  and a retag took 78 ms, for 381,000 files a second. So most of it isn't the volume's size. The leader was 56 to 60% busy in both, and [99](099-what-a-thousand-nodes-wait-for.md) tells how requests queue there.
  The 31 ms above was in a run of 45 s, on other machines and with 8 stores.
- **A search took 126 ms at the median,** against 78 on the empty volume. It reads a leaf from each sorted file, and cold pages above its files' leaves.
- **The failover took 3.4 s,** of which loading the state was 1.2 s, against 0.4 with 8 stores and a young volume.
- When the helping server was cut off, syncs took up to 1.6 s and searches 1.5. Neither should wait for it, and by library neither had. We don't know whether that was Shoal, or the cutting itself, which reconfigures every machine's tunnel.
