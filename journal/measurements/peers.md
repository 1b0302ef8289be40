# Shoal and its peers

The same work on Shoal, CephFS, GlusterFS, MooseFS and local XFS, and the same tags in Shoal and PostgreSQL. Each figure is given for
three runs, in their order, and within a run the systems took turns. The scripts in [bench/](../../bench) name the packages that they need.

These are small set-ups on one 8-core virtual machine that ran nothing else, nearly as Debian 12 ships them. An expert with many machines would get far more from each
peer, and all three do things that Shoal doesn't, such as keeping replicas. Shoal was `5e4b8d3`. Only [the main job's writers](#the-main-jobs-writers) have been measured again, on another machine.

## How each was set up

Everything is on loopback, with one copy of the data, in files on one ext4 virtual disk. Every mount but XFS's is FUSE, a process each.

| | Servers | Notes |
|---|---|---|
| Shoal | One store, three servers | TLS |
| CephFS 16.2 | One monitor, manager, BlueStore OSD and MDS | No authentication. `ceph-fuse`, since this kernel has no Ceph client, which is faster. More MDSs would be faster too |
| GlusterFS 10.3 | One brick | No TLS; default options |
| MooseFS 3.0 | One master, one chunk server | Its cache of extended attributes is off (`mfsxattrcacheto=0`). With it, 14 to 20 reads in a run gave wrong answers; without it, none |
| XFS | None | One file system, which all writers share, on a loop device with direct I/O. A real disk would be faster |

## Whether a sync saves

    bench/peers saves

One mount writes 100 tagged files of 4 KiB with an `fsync` each, then 100 with one `syncfs` after all. At once the disk under the servers
is cut off, keeping only what was flushed, and everything is killed. These are the files that are whole, with their tag, after a restart:

| | After `fsync` | After `syncfs` |
|---|---|---|
| Shoal | 100, 100, 100 | 100, 100, 100 |
| CephFS | 100, 100, 100 | 99, 99, 98 |
| GlusterFS | 100, 100, 100 | 0, 0, 0 |
| MooseFS | 0, 0, 0 | 0, 0, 0 |
| XFS | 100, 100, 100 | 100, 100, 100 |

`syncfs` doesn't reach a plain FUSE daemon, and returns success. CephFS saves within moments anyway. MooseFS can be told to flush its
chunks (`HDD_FSYNC_BEFORE_CLOSE`), and we left that off, as it comes. The writers below use `syncfs`, so **only Shoal and XFS pay for being durable there**.

## The main job's writers

    SECS=10 bench/peers ingest

16 mounts with two writers each, no searches. Files a second, over the time until the last sync had returned. A sample was read
back through other mounts, and no answer was wrong. `bench/plot-peers.py` draws the README's picture from this table.

Shoal was `96970923`, without link-time optimisation, on 32 virtual cores of AMD EPYC with Linux 6.18.

| | With shared directories, retags and deletions | Own directories only | Sync p99, worst |
|---|---|---|---|
| Shoal | 22,755, 31,119, 27,089 | 38,535, 39,861, 34,785 | 36 ms |
| CephFS | 592, 611, 480 | 620, 566, 513 | Doesn't sync |
| GlusterFS | 2,897, 2,890, 915 | 2,837, 2,700, 1,141 | Doesn't sync |
| MooseFS | 3,786, 4,170, 1,880 | 3,189, 3,127, 1,560 | Doesn't sync |
| XFS | 24,246, 27,224, 25,820 | 23,955, 28,420, 22,235 | 18 s |

Shoal and XFS are level in the first column: their ranges overlap. The host was shared. In each run of three minutes the virtual cores waited for it 82, 12 and 476 s in all, which probably spoiled the third runs of GlusterFS and MooseFS. Those aren't the medians.

**Shoal's figures are lower than those below,** by 27% and 47%, though it had four times the cores. So are XFS's, by 35% and 48%, and CephFS's, while GlusterFS's and MooseFS's fell by 4 to 18%.
That points to the machine, but the earlier build wasn't run beside this one, so a slowdown with 16 mounts isn't ruled out.

## The same writers, with `5e4b8d3` on eight cores

| | With shared directories, retags and deletions | Own directories only | Sync p99, worst |
|---|---|---|---|
| Shoal | 30,135, 37,126, 36,947 | 67,587, 78,052, 72,771 | 103 ms |
| CephFS | 1,144, 1,091, 917 | 1,039, 1,269, 1,097 | Doesn't sync |
| GlusterFS | 3,002, 3,119, 2,935 | 2,782, 3,106, 3,413 | Doesn't sync |
| MooseFS | 3,188, 4,197, 4,223 | 3,394, 4,125, 3,820 | Doesn't sync |
| XFS | 42,073, 36,775, 39,582 | 52,583, 41,476, 45,733 | 15 s |

XFS takes files into memory much faster than that, and then a `syncfs` outlasts the run. Which of it and Shoal leads in the first column depends on the machine: on another, XFS made 23,000 to 26,000
and Shoal (`accda3e`) 26,000 to 36,000. [performance.md](performance.md) has 240 mounts on 32 cores.

## mdtest

    MOUNTS=4 SECS=5 bench/peers mdtest

Four ranks with a mount each. Debian has no `mdtest`; this is IOR 4.1.0+dev (`5fcf0ba`) with MPICH. The parameters are IO500's, and each
rank goes on to its neighbour's files, but creating stops after 5 s and not 300, so these are no IO500 results. *Easy* is empty files in a
directory for each rank; *hard* is files of 3,901 bytes in one directory. Thousands a second:

| | Easy: create | stat | delete | Hard: create | stat | read | delete |
|---|---|---|---|---|---|---|---|
| Shoal | 42, 44, 46 | 78, 92, 101 | 45, 50, 46 | 21, 22, 20 | 85, 97, 82 | 22, 27, 25 | 25, 28, 29 |
| CephFS | 1.2, 1.4, 1.2 | 1.6, 1.7, 1.5 | 1.1, 1.3, 1.2 | 1.0, 1.1, 1.1 | 1.3, 1.4, 1.4 | 1.6, 1.8, 1.8 | 0.06, 0.05, 0.06 |
| GlusterFS | 2.8, 3.2, 3.5 | 9.5, 11.7, 8.5 | 5.3, 4.4, 4.5 | 3.3, 2.9, 3.1 | 9.6, 9.8, 9.0 | 5.2, 5.3, 5.6 | 4.2, 5.0, 5.3 |
| MooseFS | 10.5, 9.5, 9.9 | 24, 21, 24 | 14.5, 11.8, 12.6 | 2.4, 2.3, 2.7 | 24, 21, 20 | 7.8, 6.6, 7.2 | 12.6, 11.5, 12.1 |
| XFS | 156, 172, 147 | 2,205, 2,184, 1,893 | 175, 158, 161 | 32, 32, 30 | 1,706, 1,850, 1,515 | 526, 540, 431 | 18, 20, 19 |

## Indexing and search

    SECS=6 bench/postgres

16 writers, six to seven million files. Shoal's writers are library nodes, which create empty files and tag them. PostgreSQL 15 gets
as many tags of the same shapes, by `COPY` from sorted batches of 10,000 files, each committed synchronously into a table with a primary key on
(tag, inode). Making the batches and filling its table of paths isn't timed. It has 8 GB of buffers, a local socket and no TLS.

| | Shoal | PostgreSQL |
|---|---|---|
| Tags a second | 3,339,000, 3,312,000, 3,928,000 | 706,000, 721,000, 743,000 |
| Bytes a tag: the index alone; PostgreSQL's table and key | 1.0, 1.0, 1.0 | 147, 147, 147 |
| The same with inodes and names; with the table of paths | 13.6, 13.6, 14.3 | 184, 184, 184 |
| 100 hits with paths, mean | 5.1, 5.9, 4.2 ms | **0.67, 0.52, 0.59 ms** |
| A million hits, as inode numbers | 0.04, 0.03, 0.03 s | 0.26, 0.15, 0.20 s |
| The same, as paths | 0.84, 0.91, 0.69 s | 2.2, 1.7, 2.0 s |

PostgreSQL is much faster for a few paths: it keeps each whole, in its own memory, where a freshly mounted Shoal node reads inodes from the store, follows their parents
and checks permissions. Shoal's 100 hits also include starting `shoal search`, while `pgbench` keeps its connection. An earlier, separate measurement had PostgreSQL at
930,000 tags a second and 103 bytes a tag, so a leaner schema, with tags as numbers, is likely to do better than ours.
