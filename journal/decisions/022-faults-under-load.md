# Faults under load

## The problem

The simulation runs the real node, server and store, but not the kernel, FUSE, TCP or a real disk, and its model takes the cluster's
word for which commit holds what. So an independent check listed the promises from the documents alone ([promises.md](../../docs/guarantees.md)),
and tests them from outside, with nothing but system calls on mounts: `shoal bench faults`.

## The choices

- **No value is written twice,** so a read names its write, and linearizability is a sort, not a search. Judging the 4.9 million calls
  of half an hour at 240 nodes took 10 s.
- **The judge isn't told of the faults.** It could excuse too much if it were. It allows one thing, that a mount's last changes
  die with it, and works out from the record which are past losing.
- **A client holds its mount open.** By path, a sync after a remount would seem to vouch for what the last mount lost.
- **The record is files, written before each call and after it.** A client can then lose power with its machine, and one judge serves
  one machine or many.
- **Partitions are nftables in a network namespace.** Packets vanish and TCP backs off, as they wouldn't through a proxy, and what was
  stuck is delivered after the healing. That is how a replaced connection was found to be served.

## Can it fail?

Eight bugs were planted, one at a time. Each got two minutes with 6 nodes, 2 stores and a lease of 1 s: 100 to 150 faults.

| Planted | Found |
|---|---|
| None | Nothing |
| A node commits without flushing | 94,189 errors, a stuck node, a damaged volume |
| The journal isn't flushed | 16 losses, 114 wrong searches, a damaged volume |
| The leader replies before journalling | 938 losses, 652 wrong answers, a damaged volume |
| A node ignores the end of its lease | 13 reads that missed synced changes, 2 other stale ones |
| A node that lost changes reports syncs as done | 98 losses, 196 wrong answers |
| Snapshots leave out the chunks | 8,773 wrong searches |
| A fenced node keeps its file locks | **Nothing at first.** Then one lock shared |
| The kernel caches past the lease | **Nothing at first.** Then 5 stale reads, in one run of three (that one with 12 nodes) |

Both survivors were the workload's fault. A lock was held for so short a time that no fault caught a holder with nothing else to lose. And the file
that was watched through the kernel's cache lay in a directory whose names are never cached. The second bug is still found only by
luck here; `paused.py` has a test that finds it directly.

## What ran

Each run had a virtual machine of 8 cores and 32 GiB, Linux 6.18, 240 mounts, three servers and default settings. Killing or pausing
most nodes at once counts as one fault.

| Commit | b597767 | 17fdcd0 | 6cf5384 with the fix of 5b9a391 | 8181cc5 |
|---|---|---|---|---|
| Flags | `--seed 1` | `--seed 2 --rate 2500 --stores 2` | `--seed 3` | `--seed 4` |
| Length | 1 hour | 1 hour | 1 hour | 12 minutes |
| Faults | 1,033 | 1,120 | 1,068 | 221 |
| Calls judged, in millions | 9.9 | 13.2 | 10.1 | 2.0 |
| Wrong answers, and losses of what was synced | 0 | 0 | 0 | 0 |
| Checker | clean | clean | clean | clean |
| Longest stall of all nodes | 16.7 s | 16.5 s | 23.5 s | 16.7 s |
| Longest time until every node had synced again | 12.0 s | 9.7 s | 10.6 s | 11.2 s |
| Longest single call | 38 s | 51 s | 34 s | 21 s |
| Most memory, sampled each minute | 9.4 GiB | 10.3 GiB | 8.6 GiB | not measured |
| Disk at the end, with the record | 5.0 GiB | 7.2 GiB | 5.1 GiB | not measured |

A further five minutes at 240 nodes on 045ff5b, on 32 cores, had 91 faults and 0.9 million calls: nothing wrong or lost, a clean volume,
and a longest stall of 12.7 s.

Of those in the table, only the last had the fault that stops a process with SIGTERM. The stores' files were still growing at the end of each hour; the first volume held 0.5 GiB.

The stalls include the faults themselves, which can follow one another with no gap. One of 23 s was looked into: five leaders in a row had been
cut off, paused or killed, each within four seconds of taking over. No search was refused in these runs, so
they don't test P5. Runs of three to five minutes with 6 to 16 nodes and small limits did: 36 refusals, and no wrong answer.

**On separate machines** (b597767): two stores, three servers, and four machines with four mounts each, for 18 minutes. There were 29 losses of
power, in which unflushed writes were dropped (13 of stores), 45 partitions and 8 pauses. In the second half the mounts' packets were also
lost, doubled and reordered. Of 1.4 million calls none was wrong and nothing synced was lost, allowing 100 ms between the machines' clocks. The longest stall was
8.9 s. After a last loss of power to all servers and stores the checker found the volume clean. The clocks weren't measured apart from the record, which is
clean with 40 ms and not with 30; with 20 ms it has files being read before they were written. One machine's clients were idle for about 100 s, because the benchmark
couldn't restart on a dead mount.

## The second check: links, moved directories, mappings and a full volume

Those runs found three bugs, in [the list](021-bugs-found.md), and none lost anything that was synced. A second independent check then added hard links,
directories that are moved and removed, a file that is read through a lasting mapping, even for 5 s after its mount dies, and `--fill`.
**Its hour failed,** on two more bugs. These runs shared a machine of 32 cores, with Linux 7.3, and had 8 cores each or less.

| Code | Run | Faults | Calls judged | Offences | Checker |
|---|---|---|---|---|---|
| Before the warden | 6 nodes, 1 minute | 64 | 28,000 | 37, so the new check can fail | clean |
| With it (75db0c4) | **240 nodes, 1 hour** | 548 | 14.1 million | **27**, from both bugs | clean |
| One more change (46bdeba) | 240 nodes, `--rate 2500 --stores 2`, 33 minutes, cut short | 145 | 7.2 million | 5 | not run |
| | 12 nodes, 7 minutes: small limits; `--fill` | 455; 499 | 0.2; 0.3 million | 10; 15, from the first bug | clean |
| The first fixed (467b9b5) | 240 nodes, 22 minutes | 159 | 5.2 million | 1, from the second | clean |
| | The two small runs | 481; 522 | 0.2; 0.3 million | 1, from the second; 0 | clean |
| Both fixed | The two small runs | 456; 485 | 0.2; 0.3 million | **0; 0** | clean |
| | 240 nodes, 8 minutes | 58 | 2.1 million | **0** | clean |

The hour's report describes 16 of its 27 offences. Each was a read from the kernel's cache: of a mapping on a node that had just been stopped, or of what the
reader's own node was changing. The judge calls a stale read of something synced a loss, so 16 of the 27 counted as `lost_synced`.
In the last two small runs 1,018 searches were refused (P5) and 14,746 calls found no space.

The new workload is heavier, and the next fault often waits until every node has synced. So on a crowded machine the hour had half the faults of
earlier ones, a longest stall of 23.8 s, and one wait of 73 s until every node had synced again.

## The third check: queries, and a cluster that changes

**At 240 nodes,** with the same workload and judge as the second check, on a machine that was also doing other work:

| Code | Run | Judged | Faults | Calls | Offences | Longest stall | Checker |
|---|---|---|---|---|---|---|---|
| 500ce84 | `--seed 11`, 8 cores, cut off from outside after 44 minutes | 2,580 s | not known | 10.1 million | 0 | 15.2 s | clean |
| 8dfe68c | `--seed 12`, 16 cores, an hour | all of it, twice | 1,129 | 14.6 million | **3** | 17.9 s | clean |

**The hour failed,** in its last seconds. It had 411 kills, 372 partitions, 254 pauses and 92 stops. The three offences are one stale read through a mapping, which
missed three writes. Two of those were synced, and so count as `lost_synced`, though the node's next read was right. The node was cut off from the store but not from the leader,
and was never fenced. A page fault there waited 5.7 s for the store, and meanwhile other nodes were let write the file. The fault then gave the old page, as it might, but so did
a read that began 17 µs after it. The record has the same on a second node. We take the cause to be that a recall waits for a page to be dropped for only a lease
(`revoke` in `node/locks/promises/`), while `read_parts` answers with what it planned before. 2538afd changes neither. (By mistake, `du` walked some of the mounts six minutes earlier.)

Those clients know nothing of queries, so a third independent check wrote `bench/queries`, again from the documents. Each file has one writer, who
goes from mount to mount, so its states have a known order. The judge works out which of them were possible during each search, and from that which
files must be given and which may. 98 to 99% of all hits were required, so the bounds are tight. It has no partitions, and searches only as root.

These runs are of 8dfe68c, with 12 nodes and stores that forget what they hadn't flushed. Each added four disks. `--small` makes reuse immediate.

| | `--small --seed 1` | `--small --seed 2 --lanes 3` | `--seed 3` |
|---|---|---|---|
| Length | 240 s | 300 s | 180 s |
| Faults and changes to the cluster | 140 | 269 | 112 |
| Evictions; `umount`s; forced compactions | 7; 7; 15 | 23; 13; 25 | 7; 4; 8 |
| SIGTERM to nodes; to leaders | 10; 14 | 28; 33 | 17; 10 |
| Changes to files | 210,196 | 214,197 | 119,103 |
| Searches, and millions of hits | 3,749; 3.8 | 4,629; 5.6 | 5,803; 6.1 |
| Refused with 75; resumed by Python after some hits | 266; 15 | 46; 8 | 0; 0 |
| Wrong answers, and losses of what was synced | 0 | 0 | 0 |
| **Calls that failed with `ESTALE`** | **4** | **6** | 0 |
| **Changes lost after `umount`** | **once** | 0 | 0 |
| Checker | clean | clean | clean |

- **`ESTALE` needs no racing moves,** though posix.md said so. One node moves a directory, and afterwards another looks up a path through it, while
  some program there renames an unrelated file between directories. That failed 3 times in 300, and never without the renames. We take the cause to be
  that the kernel must move its own entry for the directory, and only *tries* the lock that every such rename holds.
- **The loss after `umount`** is most likely the documented limit: another test on the machine made a mount namespace during the three seconds of that mount's
  life. That is inferred from its log's times. The later runs look for such copies and met none, and 41 rounds of a direct trial lost nothing.
- In a trial run of 40 s, two evictions failed with "can't reach a leader" while one was serving, very slowly, on a crowded machine. It didn't recur in 38 more.

**Can this judge fail?** `doctor.py` spoils a record in twelve ways, and in that of the third run the judge noticed each. It noticed one dropped hit in 49
searches of 50, and an answer that was two seconds old in 30 of 50.

## The third check, repeated

2538afd mends that `ESTALE`. Another independent check ran the two failed runs again on it, side by side, with the same flags, clients and judge.

| | `--small --seed 1` | `--small --seed 2 --lanes 3` |
|---|---|---|
| Faults and changes to the cluster | 137 | 257 |
| Evictions; `umount`s; forced compactions | 8; 6; 16 | 21; 14; 28 |
| Changes to files | 173,334 | 165,514 |
| Searches, and millions of hits | 2,766; 2.7 | 3,069; 3.4 |
| Wrong answers; losses; `ESTALE` | 0; 0; 0 | 0; 0; 0 |
| **Calls served by a node that had been evicted** | 0 | **4,701,** all by one |
| Checker | clean | clean |

- **An eviction can miss a node that is joining.** One had been fenced, had lost nothing, and was joining again, which a paused store held up. Its new
  incarnation was evicted before the node heard of it. The leader fenced that one and `shoal evict` succeeded, but the node asked to join
  once more, was given another, and served for 100 s until it was killed. Only a node that *resumes* is told of its eviction.
- **Renames alone no longer cause `ESTALE`.** With 1 to 32 programs renaming and a file open beneath the moved directory, none of 1,200 `stat`s failed. On 8dfe68c 427 did.
- **A rename that is waiting out a fault still does.** We paused a node that had just changed a file, renamed that file on a second, and there looked up a path through
  a directory that a third had moved. Two earlier forms of this trial passed, since the rename waited before it took the kernel's lock; the second passed on 8dfe68c too.

| Besides the paused node | The rename took | The `stat` |
|---|---|---|
| Nothing | 4 s | waited and succeeded, 3 times in 3. On 8dfe68c 2 of 3 failed |
| The store paused for 2, 3 or 4 s | 6.5 to 8.5 s | waited and succeeded, 7 times in 7 |
| The store paused for 5, 7 or 12 s | 9.5 to 16.5 s | **`ESTALE` as the store came back, 7 times in 7** |
| `lease=15s` | 17 s | **`ESTALE` after 10 s, 3 times in 3** |

We take the causes to be the two bounds in `fuse/moves.rs`: it gives up when one look takes a second, as it does once the node's lease is over, and after 10 s in all.

A run of 24 minutes at 240 nodes (`--seed 13`) was begun on 2538afd. It was stopped after about five minutes and never judged: its code was known to be
broken, and its binary had been replaced under it by mistake.

## The third check, after the last fixes

ac92333 has a fix for each of the three. An independent check aimed at each directly, and ran the failed runs again with the same flags, seeds, clients and judges.
**The three cases are mended, but it found two more.** No full hour ran on it.

**At 240 nodes, the failed hour's flags and seed were clean for 17 minutes:** 323 faults, 4.2 million calls, no offence, and the checker clean. The longest stall was 18.3 s and the longest
call 20.6 s. That says little, since the hour failed only in its last seconds, and this same code fails the trials below.

| Trial | Earlier code | ac92333 |
|---|---|---|
| A fenced node joins again, can't reach one store, and is evicted | served on, 3 times in 3 | ended, 3 times in 3 |
| A `stat` through a moved directory, with the store paused for 5 or 12 s, or `lease=15s` | `ESTALE`, as above | waited and succeeded, 6 times in 6 |
| The same with 1 to 32 programs renaming | as above | none of 1,200 failed |
| A page fault waits for the store while another node rewrites and syncs the file: that page | stale in 2 rounds of 3 | never, in 7 |
| The same: **a later page of the file, which was already mapped** | stale in 3 of 3 | **stale in 7 of 7** |
| The same: an earlier page, and another file's | never | never |
| The same, but the node is paused too: any of those pages | the first, in 1 of 3 | never, in 3 |
| A node is paused in the midst of page faults, with no partition | never, in 24 | never, in 24 |

- **Pages behind one that waits for a store stay mapped, and stale.** The node was cut off from the store, but not from the leader, for 9 or 25 s. Page 20 of a file was
  mapped, and a fault on page 10 was waiting. Another node's rewrite and sync returned 4.1 s into the cut. In five rounds page 20 then showed the old bytes to every read until the cut
  ended, **up to 22 s after the sync,** and in two for 2.7 s. We take the cause to be that the kernel drops pages in order, and stops at the locked one. `read_parts` has by then
  taken that page off the list of those to leave out, `revoke` gives up after a lease, and the warden does nothing, since the lease is still renewed.
- By reading, one window is left for the page itself: a node that is paused between its last look and its answer. The table's last row aimed at that, and missed it on the earlier code too.
- **The query run failed again, on one call.** `--small --seed 2 --lanes 3` had 260 faults, 21 evictions, 209,993 changes and 3,905 searches with 4.6 million hits. No answer was wrong, nothing
  synced was lost, no evicted node served, and the checker was clean. But one `write` of the Python package gave `ESTALE`, on a mount that lived on. Its node was paused for 5 s during the call, was fenced,
  and joined again as having "lost nothing". That `write` makes a file with no name and then links it, and **a node that is fenced loses its open files that have no name.**
  In a direct trial, a synced file from `O_TMPFILE` or one that was unlinked gave `ESTALE` after the node had joined again, 4 times in 4 and on the earlier code too, while `fsync` on it succeeded.
  That this is what the run met is inferred: the record doesn't say which step failed, and the call's directory had been moved 8 s earlier.

## The fourth check: a clean hour, and five more ways to a stale page

Another independent check attacked the latest fixes, and then their fixes. It began the failed hour three times, with the same flags, seed, clients and judge.
The first two were stopped because a trial had broken their code, not for anything in their records. Each had 16 cores of a crowded machine.

| Code | Judged | Faults | Calls | Offences | Longest stall; call | Checker |
|---|---|---|---|---|---|---|
| a7f4561 | 1,004 s | 253 | 3.7 million | 0 | 18.3 s; 21.7 s | clean |
| ee73306 | 578 s | 103 | 1.6 million | 0 | 6.3 s; 34.9 s | clean |
| 054aef8 | **the whole hour** | 903 | 13.5 million | **0** | 18.8 s; 30.1 s | clean |

The hour had 331 kills, 295 partitions, 203 pauses and 74 stops. Nothing panicked, 88 mounts ended for having lost unsynced changes, and it once took 43 s until every node had synced again.
**It had a fifth fewer faults than the hour that failed,** since the next fault often waits for that, and the machine was saturated at first.

**A second judge agrees.** It was written for this, and shares no code with the first. It read the same number of calls, and found nothing wrong in 6.8 million reads of registers, 1.4 million looks at files,
407,000 searches, 136,000 reads of logs and 126,000 counts under `flock`. It leaves out listings and the searches for a register's tag. Told that every read had begun 100 ms later, it finds 285,000 offences.

**The hour would have missed all of these,** or met them only by luck: its mappings are small, and few faults wait at once. In each, a node has a page mapped, and another rewrites and syncs it.
The counts are of rounds that then read the old bytes.

| The first node | Found on | For how long | Fixed by | On 054aef8 |
|---|---|---|---|---|
| Is cut off from the store, with over 1,024 read-aheads waiting | 4ed8198, 3 of 3 | until the cut ended | 06cf3ea | 0 of 2 |
| Is cut off from the leader, reads the page again as its lease ends, and is paused | a7f4561, 4 of 4; an ACL, 2 of 2 | all the pause | ee73306 | 0 of 3; 0 of 2 |
| Is cut off from the store while it truncates the file, and faults keep coming | a7f4561, 6 of 6; without the faults, 1 of 10 | until the cut ended | 386bb64 | 0 of 2, and 0 of 6 on ee73306 |
| Is paused or killed, with 1,000 faults or more waiting on *another* file | ee73306, 3 of 3 | for good | 054aef8 | 0 of 4 |
| Is paused, with 400 or 2,000 faults waiting on both sides of the page | 054aef8, 2 of 2; with 100, 0 of 1 | 1.8 s; over 2.4 s | **nothing** | |

The last is the time that the warden takes to go round each waiting page, on a saturated machine. [posix.md](../../docs/differences.md#mappings) now gives it as a limit.
Each trial came from reading the code near the previous fix, and each look found another, so there may well be more.

**The earlier fixes held,** on 054aef8 as on the first code that each was tried on.

- A page behind one that waits for a store was never stale, in 3 rounds. That test in `paused.py` fails on code from before its fix, as does the one for read-aheads.
- After each of 6 fences, a nameless file either worked or gave `ESTALE` to every call, `fsync` included. Named files always worked.
- None of 340 `stat`s through a moved directory failed, beside 60 busy loops on their two cores, nor did 4 that waited out a paused node or store.
- Fourteen forms of synchronous change outlasted the death of every process, among them `copy_file_range`, `sendfile`, `splice`, `msync` and `RWF_SYNC`. An unsynced copy didn't, nor did `ftruncate` under `O_SYNC`, which isn't promised.

**Queries,** each for 300 s with `--small --lanes 3`. Seed 2 is the one that failed before. No run had an offence, and every volume was clean.

| Code | 4ed8198 | a7f4561 | a7f4561 | 054aef8 | 054aef8 |
|---|---|---|---|---|---|
| Seed | 2 | 2 | 21 | 2 | 22 |
| Faults and changes to the cluster | 250 | 273 | 271 | 224 | 271 |
| Changes to files | 209,914 | 172,280 | 173,652 | 122,973 | 213,047 |
| Searches; those refused (P5) | 4,810; 173 | 3,899; 152 | 4,062; 51 | 2,402; 72 | 4,435; 68 |

**What neither workload has** was tried by further clients on the mounts of a fault run with 6 nodes: ACLs, owners, sizes, large extended attributes, mappings of many pages, stores through a mapping, `sendfile` and `fcntl` locks.
Each value had one writer, who counted up, so a read had to lie between the last synced and the last tried. In 7 minutes each on a7f4561 and 054aef8, with 343 and 377 faults,
none of 323,000 and 353,000 reads was wrong, and none of 3,199 counts was made twice. On 054aef8, `--fill` was clean for 3 minutes, with 156 faults and 5,406 calls that found no space.
A store that came back under load with an old disk, or with none, gave no answer and took no sync, and nothing was missing once its own disk was back.
Searches by users other than root were not tried under faults.

**The check also read the changes to tests.** It objected that tests of faults had been moved to memory, where no fault strikes during a flush, and they went back to a disk. One objection stands:
the test that a held backlog shrinks within 12 s still counts on that time, and now runs in memory.

## Why single calls wait so long

The record of the 51 s call is gone, so this is from the calls of over 5 s in four later runs at 240 nodes, held against the faults.

- **Faults in a row.** A new leader serves syncs at once, but grants no lock until it has waited 3.9 s for dead nodes, and its successor starts over.
  Killing most nodes costs two such waits, since the leader first steps aside. `max_stall_s` counts only syncs, and so shows none of this.
  The hour's longest call under faults took 33 s, and spanned six. No such call there spanned more than 11 s with no fault in force.
- **Queues.** At `--rate 2500` one `flock` took 20 s with no fault at all. Thirteen were ahead of it, and the lock changed hands 16 times meanwhile.
- **The audit's search for every file of the run** took 76 s, while all nodes were auditing.

None of those that we looked at was stuck.

## Why the stores' files grow

It is no leak: the checker accounts for every byte. After 8 minutes the files held 1,283 MiB, of which 75 were live and 1,076 free. Only freed extents of
4 MiB are discarded. 700 MiB was in extents that are granted again, and 376 in crumbs of under 260 KiB, which data takes only when
nothing larger is left. On a sparse volume of 2 PiB that is never, so **the files grow for as long as small files are overwritten and deleted:** to 4.9 GiB in the hour,
for 0.5 live. Give a volume a `--size` that its disks can hold.

## After the warden's last change

[That change](021-bugs-found.md#open) followed the clean hour. An independent check then ran 600 s at 240 nodes on 4efcead, with the same seed: 196 faults, 2.5 million calls, no wrong answer, nothing synced lost, and a clean
volume. A run on its first version was stopped after three minutes, unjudged. The late page among 400 faults did not come back with or without the change, so nothing shows that it cures that case.

## The fifth check: a new warden, and the sizes of open files

Another independent check followed the [rebuilt warden](016-what-the-kernel-keeps-for-ever.md) and the [notices of size](017-the-end-of-an-open-file.md), with the same clients and judges and new seeds.
No run had an offence, nothing panicked, and every volume was clean. Each had 16 cores of a machine that was doing other work.

| Code | Run | Faults | Judged | Longest stall; call |
|---|---|---|---|---|
| 5e4b8d3 | **240 nodes, 1 hour,** `--seed 31` | 1,098 | 14.7 million calls | 17.4 s; 22.4 s |
| | 8 nodes, 2 minutes, `--fill --size 256MiB --seed 32` | 49 | 100,000 calls, of which 3,671 found no space | 9.0 s; 10.6 s |
| | Queries, 3 minutes, `--small --lanes 3 --seed 41` | 163 | 139,314 changes; 3,497 searches, of which 8 were refused | |
| 74786a1, three fixes later | 240 nodes, 8 minutes, `--seed 32` | 143 | 2.1 million calls | 9.9 s; 13.0 s |

The hour had 404 kills, 361 partitions, 244 pauses and 89 stops. 74 mounts ended for having lost unsynced changes or file locks, each after being cut off or paused itself. **No warden ended the mount of a live node:**
every mount's first error came with a kill, a stop or one of those fences. The fourth check's second judge found nothing wrong in either run at 240 nodes. In the hour that was 7.0 million reads of registers, 1.7 million looks
at files, 460,000 searches, 153,000 reads of logs and 145,000 counts. Told that every read had begun 100 ms later, it finds 400,000 offences.

**Those clients hardly touch what had changed.** They store nothing through a mapping, and keep no growing file open. So further clients ran on the mounts of fault runs with 6 nodes, all of which were themselves clean.
The fourth check's (ACLs, owners, sizes, mappings, `fcntl` locks) had 347 faults on 5e4b8d3: none of 371,000 reads was wrong, and none of 1,881 counts was made twice.
New ones append to two files from every node, with `O_APPEND` and `RWF_APPEND`, follow them by `sendfile` with no `fstat`, and store to their own pages of one mapped file. Each run had the same seed and 126 faults.

| | 5e4b8d3, all six nodes store | 5e4b8d3, three store | 74786a1, three store |
|---|---|---|---|
| Synced appends; those lost, doubled or torn | 5,804; 0 | 5,867; 0 | 6,236; 0 |
| `sendfile`s; those that gave wrong bytes | 32,000; 0 | 75,000; 0 | 69,000; 0 |
| Those that stopped short of an append that had returned, on a live mount | not known | 0 | 0 |
| **The same on a dead mount** | not known | 3,361, by 3 descriptors | 599, by 1 |
| Reads of the mapping; **those that missed another node's `msync`** | 7,970; 68 | 15,605; 40 | 16,877; 41 |
| The latest of them, after the `msync` | 0.5 s | 0.6 s | 1.1 s |

- Every stale read of the mapping was on a node that was itself storing to that file, which is [a documented limit](../../docs/differences.md#mappings). No `read` was stale.
- **A descriptor on a dead mount gives `sendfile` the old end of the file, and no error,** for as long as it is open. Each case began as its node was stopped with SIGTERM. posix.md didn't say so, and now does.
- The first run's client asked too much, and 93 of its calls came back short. It took the end from an `fstat` on another node, which can show an append that hasn't yet returned. The later runs try both that end and one that is sure.
  On a live mount only the first was ever short.

With no faults, the direct trials of sizes on 46f50cc had no short read, misplaced write or hang. `sendfile` and `splice` gave zeros only on a node that was itself appending: under 1 call in 1,000, up to 1.2 if another node
was truncating, and 5.7 if its own was. On 5e4b8d3, a store that came back under load with an old disk, or with none, again gave no answer and took no sync.

No run here lost a lease with much mapped or dirty, so none came near the warden's deadline. Nor did any suspend a warden, walk a large directory, or search as a user other than root.

## A trial that a second check refused

The trial of appends and `sendfile` on six nodes first had 93 short calls, and was then run again with another bound. A second independent check would not accept that. The first bound did ask for more than
[posix.md](../../docs/internals/coherence.md#the-end-of-a-growing-file) promised, but the record can't show that those 93 were only appends that hadn't returned. The new bound is weaker than the promise, since it counts only synced appends and not
exactly where they ended. And the workload changed: an `fstat` was added, and three nodes stored through a mapping instead of six. That run had 3,361 short calls, all on mounts that had been stopped.

So the first workload and seed ran again on 74786a1. Each follower also noted its kernel's size at every turn, which sends no request, and that was held against the true end of every append that had returned, synced or not, and is in the final file.
An independent check accepted the workload and the bound. It refused our first run for being 30 s short, and notes that the judge only lists cases, so we held each against its node's log by hand.

| | 300 s, 116 faults | 330 s, as at first; 126 faults |
|---|---|---|
| Synced appends; those lost, doubled or torn | 4,916; 0 | 5,395; 0 |
| Looks at the size; those behind a returned append | 30,640; 4 | 31,991; 1 |
| Their node was then | 60 ms into joining again after a fence | being stopped |
| `sendfile`s short of a returned append; short only of what `fstat` had shown | 4; 28 | 0; 13 |
| Reads of the mapping; **those that missed another node's `msync`** | 7,326; **45** | 7,166; **67** |

Sizes were behind only where [posix.md](../../docs/internals/coherence.md#the-end-of-a-growing-file) allows it, though for two of those looks the log doesn't say when the lease came back. **The trial still fails, on its mapped reads.**

## `5da37e94`

A development build. No run had a wrong answer or lost a sync, and each volume checked clean.

| Run | Seconds | Faults |
|---|---|---|
| 240 mounts | 210 | 64 |
| 6 mounts, `--via preload`, on four cores | 300 | 219 |
| 6 mounts, `--fill`, on four cores. The last filling took 51 s | 300 | 76 |

20,000 new seeds of the simulation, from 7,310,000, passed on `96970923`.
