# Tagging what a search found

## The problem

`shoal search … | shoal tag set …` dealt with one file at a time, and a file that the node hasn't seen costs a round trip or more. The aim is 50,000 files a second from one node.

## The choices

| | What became of it |
|---|---|
| Send the paths to the mount by `ioctl`, and have the node set the tags | Not built. It is the only way past two FUSE requests for a file. But it would *write* without the kernel's checks: read-only bind mounts, security modules, mapped user ids |
| Send them only so that the node can fetch their locks | Not built. It needs a protocol, and the same requests follow |
| **Make the same calls from 128 threads** | Chosen. It works on any file system |

Each thread takes files that were named in a row, since a search names neighbours in a row, and a node that meets three neighbours locks their whole group. The node could notice only one such walk at a time,
which many threads would have hidden from it. It now follows one for each group. A batch is whatever names have arrived, so a slow pipe isn't held up, and errors and listings keep the order of the names.

## What it gave

Files a second, through one mount of a volume of three million files, the final sync included. The machine had three to six runnable threads for each core, so these are low and rough.
The first pair compares two builds. The second compares only the two commands, on the new mount.

| The files | Before, after | Before, after |
|---|---|---|
| Whole directories: 75,000 | 3,781, 14,021 | 2,628, 8,301 |
| One in 45 of some directories: 7,400 | 748, 6,142 | 558, 5,711 |
| One in 230 of all: 13,000 | 283, 7,049 | 459, 2,992 |

**The aim is missed.** For whole directories the mount's one thread spent 49 µs on a file's lookup and `setxattr`, two fifths of it in waking and being woken, which allows 20,000 a second. For files that lie apart,
the leader spent 176 µs on each. More needs the library, or several mounts.

[124](124-tags-in-bulk.md) builds the first choice after all.
