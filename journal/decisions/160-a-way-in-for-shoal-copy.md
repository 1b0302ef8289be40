# A way in for `shoal copy`

Tried as an administrator would, `rsync -aHAX` made 150 files a second, and `tar` under `shoal run` 12,000. The targets were 100,000 small files a second with their tags
(or five times that `tar`), large files at 80% of the bare store, and 300,000 names a second with nothing to do.

## The ways in

Only the third was built. The others' limits are estimates, from counts of requests and from earlier entries.

| Way | Limit | |
|---|---|---|
| The mount | Some 15 requests for a whole file with three tags, each 10 to 30 µs. A few thousand files a second for each thread | Kept as the general way |
| The ring | It asks for each directory and range of names, and answers nothing about old files. `tar` shows its rate | A file has its name before its contents, unless it is renamed, and a kill then leaves temporary names |
| A batched `ioctl` | The node's own transaction for each file. 16 KiB carry over a hundred small files, so the kernel's share is under 1 µs a file | **Chosen** |
| The library | The same transaction | It needs the cluster's keys, and so can't keep a caller's permissions |

In a batch each file is one transaction with its contents, owner, times and attributes, so "no name until whole" needs no temporary name. As with tags in bulk, the node does
only what is plainly allowed, and all else takes ordinary calls. A file over 120 KiB is written with `O_TMPFILE` and linked, while a second thread reads ahead.

Unlike a change of tags, making a file is something that Landlock judges, and the node can't see a ruleset. So it refuses batches from a caller with `no_new_privs`.
That leaves a process which entered one with `CAP_SYS_ADMIN`. A probe, as the ring has, would close that.

## Comparing

The first version described each name under locks: two transactions and two places in the cache. On three crowded cores of a build with assertions that took the node
36 µs a name, nearly what making the file did, and made 43,000 to 62,000 names a second. A view needs no lock, cache or mutex, but lacks other nodes' unsynced changes.
So once a run has asked about 2,000 names it has all nodes commit, as `du` does, and reads views from when that has happened. Nobody waits for it, so a paused node that has no
part in the copy only keeps it on the slower way. Inodes with stamps or with attributes in other items are still read under locks, and so is everything for a caller who isn't root.

## Figures

`bench/copy` in a tmpfs, on a 32-core AMD EPYC machine that ran nothing else; a release build without LTO. A million files, and 50,000 for `tar`. The script was cut off
after 240 s, so the first run has only one tree, and the second lacks the last.

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Ten to a directory, files a second | 47,404 | 48,130 | 54,807 | 100,000: **missed** |
| Times `tar` (9,606, 9,733, 10,728) | **4.9** | **4.9** | 5.1 | 5 |
| With `--tags`, and its check beforehand | 42,155 | 37,607 | 41,610 | **missed** |
| Names a second, nothing to do | 453,201 | 438,310 | 461,278 | 300,000 |
| The same on another node | 451,303 | 439,034 | 462,130 | |
| A million in one directory, files a second | | 54,042 | 55,299 | 100,000: **missed** |
| Times `tar` (2,363, 2,426) | | 23 | 23 | 5 |
| With `--tags` | | 43,092 | 45,906 | |
| Names a second, nothing to do | | 475,034 | 464,355 | 300,000 |
| Eight files of 256 MiB, of the bare store (1,031 and 1,033 MB/s) | | **78%** | 89% | 80% |
| One of 2 GiB (1,079 MB/s) | | | 91% | 80% |

Reading ahead, and sorting each run of names, were there from the first measurement, so neither has a figure of its own.

## What failed

The node took 29 to 33 µs of processor for a file, 60% of it in the batches' threads, and a quarter of all samples were in the scheduler. I took that for three batches passing
the mutex back and forth, and let only one full batch be under way. With 400,000 files, on another such machine, that made 39,931, 40,212 and 39,978 a second, which is 3.6 to 4.9 times `tar` there.
So the guess was wrong, or the overlap of sending and working was worth more. It was dropped. The change was to have `ask_in_turn` take all three turns for a request with 256 changes or more ([the patch](../patches/copy-one-batch-at-a-time.patch)).

The limit is one transaction for each file, under one mutex. The next thing to try is one transaction for a directory's files: it would load, stamp and store the parent once, and
lock a range of names once. `Txn::new_ino` gives one number for each transaction, and `Txn::get` searches the writes in a line, so both must change first.
