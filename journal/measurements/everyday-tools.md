# Everyday tools, at format 10

`bench/everyday` with `PARTS="fs kernel net scripts"` (5,262 names, 87 MB), on two nodes and one server. It is a development build of `60a01d7d`, on three cores of a crowded machine, **run once each way,** so only factors of two mean anything. Every output matched the local one.

**The aims are missed:** a mean of 3 times a warm ext4, and no job over 15. The geometric mean is 11.1 by mount, with 20 jobs over 15, and 7.8 under `shoal run`, with 13. `shoal run` speeds up only jobs that make files. The other rows show the noise.

| Times ext4 | Mount | `shoal run` |
|---|---|---|
| untar | 13.3 | 2.3 |
| find @B | 20.5 | 19.0 |
| ls -lR @B | 194.4 | 142.9 |
| ls -lR again @B | 131.7 | 141.6 |
| du @B | 76.4 | 73.3 |
| grep -r cold @B | 44.9 | 42.2 |
| grep -r again @B | 35.5 | 38.3 |
| grep -r a third time @B | 40.0 | 17.0 |
| chown -R, seen by B | 55.6 | 68.3 |
| rsync -a out @B | 18.9 | 6.5 |
| rsync -a in | 22.2 | 2.6 |
| rsync -a, nothing to do @B | 17.4 | 13.0 |
| compile | 2.3 | 1.5 |
| rm -rf | 9.9 | 7.1 |
| rm -rf @B | 2.1 | 13.6 |
| git clone | 8.5 | 2.0 |
| git status | 41.8 | 31.9 |
| git status @B | 58.9 | 37.0 |
| venv and pip install numpy | 4.5 | 2.1 |
| import numpy cold @B | 5.0 | 4.0 |
| import numpy again @B | 3.5 | 4.3 |
| cp 512 MiB in | 3.7 | 3.7 |
| cat 512 MiB @B | 25.3 | 13.2 |
| cat 512 MiB again @B | 16.6 | 11.9 |
| md5sum 512 MiB @B | 4.0 | 3.3 |
| fio 4k direct, depth 1 @B | 1.0 | 0.4 |
| fio 4k direct, depth 16 @B | 11.2 | 2.0 |
| netcdf write 128 MiB | 4.7 | 3.0 |
| netcdf read @B | 3.3 | 3.1 |
| netcdf series @B | 7.8 | 3.2 |
| 300 casts write | 3.2 | 3.2 |
| 300 casts read @B | 3.3 | 3.1 |
| hdf5 write 128 MiB | 0.4 | 0.7 |
| hdf5 slices @B | 30.9 | 14.8 |
| zarr write 2048 chunks | 1.8 | 1.1 |
| zarr read @B | 2.6 | 2.2 |
| memmap write 128 MiB | 2.3 | 2.7 |
| memmap read @B | 5.6 | 3.4 |
| sqlite 200k rows at once | 5.1 | 4.3 |
| sqlite query @B | 23.7 | 24.7 |
| sqlite 300 commits | 11.2 | 11.6 |
| write a 7 MB csv | 4.0 | 4.2 |
| reread it 20 times @B | 1.6 | 2.0 |
| bash read of 20k lines @B | 30.0 | 6.1 |
| append 5000 lines | 36.9 | 32.2 |
| append under tail -f on B | 1,557.9 | 1,477.4 |

## The worst, and what stops them

None was mended. Each is the price of a fix for a wrong answer.

| Job | What we saw | The limit |
|---|---|---|
| Appending under `tail -f` | 1,000 lines took 0.18 s alone, 3.8 s while another node merely had the file open, and 2.7 and 4.6 s under `tail -f`. We had guessed that the reader kept taking the lock, but an idle one costs as much | [No size is shown before other kernels are told](../decisions/106-no-size-is-shown-untold.md) |
| `ls -lR` | 18.7 requests for a name: 12.9 `GETATTR`, 3.6 `LOOKUP` and 2 `GETXATTR`, the second time too. It follows each path three times, and the kernel checks each directory on it | [Committed attributes get no timeout](../bugs/W630-timeouts-that-stand-still.md) |
| `du`, `chown -R`, `grep -r` | 3.5, 5.4 and 11 requests for a name | The same. A local disk takes 3 to 15 µs for a name, which is less than one request |

A ring could answer `stat` and `getxattr` of old files by lent steps, with one ask for each. That wasn't built: it needs a permit that only a reader can earn, and the present probe is a write.

## Where the time goes

**`stat` at depth 6 takes 8 requests, and that is no accident.** It took 2 only while committed directories' attributes were lent, which [could give stale answers](../bugs/W630-timeouts-that-stand-still.md).
Names are still lent: it is one `LOOKUP` and seven `GETATTR`s.

**Walks hardly wait for the cluster.** These ran once, in this order, on the node that hadn't written the tree, on four crowded cores. Waits are from `shoal_node_wait_seconds_total`.

| | Seconds | Of which for locks and reads | Requests for locks and items |
|---|---|---|---|
| `du`, after `find` | 1.05 | 0.07 | 63 |
| `ls -lR` | 5.57 | 1.05 | 157 |
| `grep -r` | 3.99 | 0.05 | 48 |
| `grep -r` again | 2.22 | 0.04 | 44 |
| `chown -R` | 1.62 | 0.06, and 145 notices | 81 |

The rest is the kernel's requests. On 32 idle cores `bench/count-requests.py` measured 45 to 87 µs for each, in six runs. The floor is [7 µs](../decisions/lone-callers-core.md), and even at that `ls -lR` would take 130 µs for a name.
So no change within the node can bring these rows to three times ext4.

The rest is from `bench/sharing.py` on four mounts, in those six runs, of [two builds](../decisions/writers-of-one-file.md) that don't differ here:

| Each second | |
|---|---|
| Lines appended, each synced, with no other node | 439, 490, 393, 314, 266, 219 |
| Lines appended while another node has the file open | 374, 412, 320, 272, 201, 190 |
| 4 KiB files written, by one process on each node | 7,125; 6,806; 6,476; 5,457; 4,746; 4,805 |
| Read by another node, in random order | 4,082; 3,813; 3,919; 2,953; 2,861; 2,242 |
| Read again | 5,903; 5,838; 5,856; 4,514; 4,535; 4,046 |

**A followed append costs a commit, and about a fifth more for its notice.** No timer is involved. To be ten times faster it would have to tell other kernels a size that isn't committed, which they show without asking, and which a crash could take back.

**Reading others' small files is 0.47 to 0.61 times as fast as writing them,** where the aim was as fast. With all at hand it is 0.83 to 0.96.
In one trace, about a quarter of the first reads asked the leader for a single name, though their node had its lock (`should_look_at`). Reading such a directory's leaves after a few of those is untried. The library and Python weren't measured.

## Archivers

`bench/archivers`, on two such cores, once. µs for a file on ext4, by mount and under `shoal run`. The aim for the last is 1.5 times the first.

| Files in a directory | `tar` | `cp -a` | `rsync` | Python |
|---|---|---|---|---|
| 1,000 | 43; 2,049; 43 | 49; 1,436; 91 | 83; 2,230; 140 | 80; 557; 82 |
| 10 | 44; 1,895; 71 | 51; 1,588; 148 | 112; 1,289; 486 | 148; 1,070; 238 |

With ten files in a directory, `cp -a` and Python made 0.6 and 0.5 requests for a file. `rsync` made 4.4, over half of them lookups.
