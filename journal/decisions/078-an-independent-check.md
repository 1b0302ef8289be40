# An independent check of the promises

## The problem

Shards, helping servers and several shortcuts came in together, and every check of them was written by their authors. So somebody who wrote none of the code
listed the promises, and held a record of real clients against them. The recorder and its judge share no code with Shoal, and are kept outside this repository.

## What was promised, and how it was checked

| Promise | The rule that the record must keep |
|---|---|
| P1: what is synced survives. What is lost is only a node's last operations, each whole | A change is *kept* if it, or a later one through its mount, was synced or was read on another node. No later read misses it. At the end everything is killed and read back, and each file has exactly one name |
| P2: the next read on any node sees a change, synced or not | No read gives a value that a kept change had replaced before the read began. That covers data by calls and mappings, sizes, times, attributes, names, and full paths whose ancestors are moved, exchanged, relinked, or shut by a mode, an ACL or an owner |
| A listing gives once each name that is there throughout | Also none that was absent throughout, in directories that others are filling |
| `O_EXCL` has one winner. `flock` and `fcntl` hold across nodes. Appends are whole | A name has at most one kept creator. Holders never overlap. Each append is there once, in order |
| P3: searches are complete and exact, and show a user only what it could find | Each hit's tag, path and permissions are judged, and so is every file that is owed. At rest a search equals a walk |
| P4: no block has two owners | `shoal check` is clean. Data describes itself, so a reused block would show |
| P5: backlog slows or refuses | The same rules while merging or compaction is held. `ENOSPC` must change nothing |
| Faults cost only time. An old or empty disk is never served | A call fails only if its mount ends. Every node syncs within 120 s of the last fault. Nothing panics |

Each cluster had 4 to 6 mounts, three servers, and two stores that lose what they haven't flushed. Volumes of 128 to 256 MiB had 2 KiB pages and shards of 16 to 48 KiB, so blocks were reused and
shards split and joined all the time. Clients read what another had only just changed, and asked others to change what they had cached. The machine was very busy, which widens races.

## The check can fail

Each run put 89 wrong records of 19 kinds among the true ones, and the judge named them all. Five bugs were also planted in a copy of Shoal, and given 15 s each:

| The bug | Violations |
|---|---|
| Names aren't taken out of the kernel's cache | 66 |
| Nor are attributes | 136 |
| Nor are mapped pages | 229 |
| A search leaves out the newest chunks | 86 |
| A sync returns at once | 2,039; even the set-up was lost |

## The counts

Twelve runs took 51 minutes in all. The last three were of "Have the kernel take a new mode in before it checks a permission by it". [Later commits](#the-repeat-after-the-last-fixes) are counted apart.

| | |
|---|---|
| Faults | 490, of which 233 overlapped another: 110 kills, 108 pauses, 109 cuts, 26 clean stops, 27 kills of everything or of all servers and stores, 55 holds, 55 for a wrong disk (22 old and 24 empty ones were put in) |
| What they caused | 210 takings of the lead, 472 fenced nodes, 396 dismissed helping servers |
| Calls | 7.0 million, with 19,069 syncs, 2.1 million kept changes, 8.6 million values read and 13.2 million names listed |
| Contests | 30,217 names raced for, and 28,406 turns under a file lock |
| Searches | About 38,600, which were owed 4.3 million hits. 25 more were refused |
| Backlog and space | Writers were slowed 82 times and stopped 11 times. 16,065 calls found no space |
| Longest call | 19.9 s |
| Lost changes, wrong searches, unclean volumes | None |
| **Wrong answers** | **2, both before the mend below.** None in the seven runs after it |

## What it found: a permission check by a former mode

Once a user was refused a path, and once was let through one, about a millisecond after another node's `chmod` had returned. The kernel asks for the attributes before it checks a permission,
and our answer was right. But if the lock is recalled before the caller wakes, the revocation makes the kernel drop that answer, and it then checks the mode that it had before, however old.
`stat` never showed it, since that uses the answer itself.

A test that only loaded the caller's core went wrong once in 240 tries. `a_former_mode_lets_nobody_in_and_keeps_nobody_out` keeps the caller off its core with a real-time process, and went wrong six times in six.
Its first form passed with the bug in place: the recall had a commit to flush, and seems to have needed that very core.

| Option | Cost or flaw |
|---|---|
| Send a notice for a `chmod`, as for a `chown` | Every `chmod` of a file that others have seen waits for all nodes, and for a dead one's lease |
| Give no timeout with a new mode, so that nothing is revoked | A local write, or another answer, also makes the kernel drop ours |
| **Hold an answer with a new mode until a look of our own has put that mode into the kernel** | One local look for each change of mode, only on nodes that use the file afterwards, and a table entry for each inode that the kernel has |

Only the last was built (`fuse/kept_modes.rs`), and its cost wasn't measured. It needed root until [108](108-a-mode-that-the-kernel-is-seen-to-have.md).

## What else it showed

- A running node or server that meets a rolled-back store exits, and doesn't wait for the true one. That is safe, but no document said so. [promises.md](../../docs/guarantees.md) now does.
- One rule of the judge was wrong. It took any later sync as proof that a mount had outlived an error, but a sync with nothing to save succeeded in the 10 ms between two failed searches and their node's end.
  An error is now wrong if its mount makes a kept change afterwards, or syncs more than 0.1 s later. The same record was judged again, and nothing was run again.

## The repeat after the last fixes

A second person, who wrote neither Shoal nor the judge, ran it again. Each row is three clusters side by side, unless it says otherwise. The machine was shared, and at times very busy.
The *last build* is of "Have the node read the index itself in the Python test of searches that are cut short", with debug assertions.

| Build and run | Faults | Calls | Syncs | Searches | Files made in a ring | Verdict |
|---|---|---|---|---|---|---|
| "Give back many locks in one message…", 120 s, by the first checker | 52 | 765,314 | 1,943 | 3,934 | | Clean |
| A release build from just before the last, 150 s, twice | 138 | 1,952,152 | 4,947 | 10,008 | Not counted | Clean |
| The same under `shoal run`, one cluster, 90 s | 16 | 145,143 | 361 | 733 | 813 | Clean |
| The last build under `shoal run`, 300 s | 119 | 3,413,710 | 9,937 | 19,944 | 24,159 | **One cluster not clean** |
| That cluster's seed without `shoal run`, 270 s, to find the cause | 23 | 1,546,267 | 4,380 | 8,735 | | **Not clean, in the same way** |
| The last build, 240 s | 103 | 1,923,325 | 4,908 | 9,908 | | Clean |
| The last build under `shoal run`, 120 s | 60 | 838,220 | 2,098 | 4,259 | 5,693 | Clean |

The clean runs don't cancel the other two: they wrote less, and so never met the cause. No run lost a synced change, gave a wrong search or left an unclean volume.

The rules needed no change for the cache of data, the locks of whole paths, listings from a view or searches by standbys, since those promise nothing new. The workload needed one for `shoal run`, which half the busy clients use:
each soon changed its user, and the library then stood aside for good. They now change it past the library, and record each file that goes through a ring. Renames within a ring aren't tried.

## What the repeat found: no space on a mostly empty volume

After two to four minutes a volume of 256 MiB refused calls with `ENOSPC`, on and off for 15 to 30 s at a time, with 159 to 176 MB of its 234 MB free. The judge allows `ENOSPC`, and noticed only what followed from it:

| In the two runs | |
|---|---|
| 470 stores to mappings were lost, and 1,913 reads missed them | All were made within 1.5 s of an `ENOSPC`. That is the known limit of a full volume, and no `msync` had covered them |
| 92 reads failed with `ENOSPC` | The kernel writes a file's dirty pages back before a read, and seems to pass the error on. The documents said that reading always works |

A commit needs free space in pieces of 260 KiB, and files also take the large pieces first. So once the volume has been written over from end to end, the files that survive are scattered through all of it.
At one refusal the pool had 179 MB in 1,927 pieces, of which 13 MB were large, and those were the reserve's. A build from before shards did the same within 130 s with no faults, so it is old.

**It is not mended,** because the allocator was not to be changed in the last minutes. Two ways are open, and neither was built: let files take fragments first once large pieces are scarce,
or let any commit use small pieces, as a deletion on a full volume does. [posix.md](../../docs/internals/posix.md#space) stated the limit. [Entry 109](109-space-in-fragments.md) has since removed it.

## What it doesn't cover

A change whose call hasn't returned may be seen or not, by each reader apart. So the judge can't notice one node showing a rename that another's kernel still hides, which
`a_kernel_never_hides_a_change_that_another_node_has_seen` does. Nor does it try hard links, `syncfs`, asynchronous I/O, damaged blocks, added disks, Ceph, mounts without root, or drifting clocks.
