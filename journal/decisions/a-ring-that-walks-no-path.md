# A ring that walks no path

## The problem

Three fixes of correctness had put requests back under `shoal run`. A placeholder took two. Each change walked through `/proc` to see whether its mount was writable.
And with no timeouts on names, each call by path had the kernel walk it up to three times, at two requests a step. Six directories deep, `tar` took 1,100 to 5,400 µs for a file.

**The roofline.** A file needs no request. What is left is some 50 cheap system calls and the node's own work, each [about 20 µs](126-where-a-rings-time-goes.md), on two cores.

## What we changed

1. **`statmount`** says whether a mount is writable, where no filter forbids it.
2. **Placeholders are copies of one blank** (`preload/kept.rs`).
3. **The node lends steps:** "this name in this directory leads to that one, and you may search it". The library follows those with no lock (`preload/paths.rs`).
   A directory's inode has its parent and name, so a step rests on two inodes' locks and on no name's. It ends as a lease does, and after ten seconds.
   The kernel still follows the part outside the mount. A step is used only once the kernel has taken it, since the last change that a poll of `mountinfo` reported.

| Considered | Why not |
|---|---|
| The whole path as part of the lease | A recall of any ancestor would end the lease on names too |
| `listmount`, for what is mounted on the way | It goes through every mount, and containers forbid it |
| The poll for read-only mounts too | It misses a file system that is made read-only from another namespace |
| A blank on the hidden mount, which keeps nothing busy | Only root has one, and a ticket needs a blank on the visible mount |
| A blank kept in a socket that the node empties | The mount would stay busy after the program's exit |

**The cost:** a process that has made 32 files keeps its mount busy while it sleeps, as a working directory does. A ring is 0.3 MiB larger.

## What each gains

Development builds, run alternately on four cores of a machine with a load of 50, so only large differences mean anything. The mount lent no attributes yet.
`bench/archivers 1000 2`, in µs for a file, three runs each. Each row adds one change:

| | `tar` | `cp -a` | `rsync` | Python |
|---|---|---|---|---|
| Before | 1,084, 5,389, 4,894 | 739, 2,980, 2,483 | 283, 1,044, 650 | 993, 5,654, 3,686 |
| 1 | 1,064, 2,913, 991 | 1,283, 1,818, 689 | 567, 1,121, 448 | 1,747, 2,891, 1,618 |
| 1, 2 | 1,888, 2,680, 2,738 | 1,599, 1,734, 1,531 | 243, 244, 236 | 2,529, 2,082, 2,464 |
| 1, 2, 3 | 86, 99, 97 | 119, 117, 117 | 214, 248, 255 | 329, 146, 170 |
| ext4, beside the last | 68, 54, 48 | 79, 67, 54 | 102, 140, 106 | 117, 137, 117 |

The first is lost in the noise. The second is all of the gain for `rsync`, which keeps its directory open, and the third is the others'.
The aim of 1.5 times ext4 is missed: the medians are 1.5 to 2.1.

The main job, with 4 nodes for 8 s, in files a second:

| | Before | After |
|---|---|---|
| As it is | 8,956, 8,599 | 20,366, 19,029 |
| `--random-names --full-paths` | 3,085, 3,620 | 10,584, 11,227 |

## What went wrong

- We remembered one way to the mount. `tar` names each file both from a descriptor and through `/proc/self/fd`, so its `setxattr` went to the mount and ended the file's lease: 1,496 µs. Four are remembered now.
- A step could be lent while a recall that allows reads was under way, and was still out when the lock was released. `shoal bench faults --via preload` met that assertion three times in a minute. No other test did: the simulation's programs use no paths.

## What is left

- **A directory and its first file go through the mount.** With ten files in each, `tar` takes 722 µs for a file, against 5,762 before and 60 on ext4. That needs `mkdir` in the ring.
- **Shared directories, retags and deletions** are 6% of the main job's steps, and were two thirds of its writers' time in these short runs. With random names no shared file is leased, so that job makes 55% of the other, where the aim is 80%.
  They wait for other nodes' locks, and their answers can't be known before. Nothing batches them.
- The generator of `rsync` is another process, and asks the mount for each name.
