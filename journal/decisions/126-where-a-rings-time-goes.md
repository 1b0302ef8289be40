# Where a ring's time goes

## The problem

Under `shoal run` the main job made 38% of the library's rate, where the aim is 70%. The machine was very busy for all that follows, so we went by processor time and counts.
These are µs for a file, with 16 nodes at 40,000 files a second for 8 s, no searches, one run each:

| | Writers | Nodes | Servers and store |
|---|---|---|---|
| Library, own directories only | With the nodes | 24 | 8 |
| `shoal run`, the same | 21 | 19 | 8 |
| With retags and deletions | 23 | 38 | 20 |
| With shared directories too: the main job | 26 | 59 | 24 |
| Library, the main job | With the nodes | 35 | 19 |

So draining a ring costs no more than the library's calls do. The gap has three parts of like size:

- **The writer's system calls,** about 40 for a file. Two thirds are trivial ones that block signals, try a pointer, or check that a placeholder is still one.
- **Retags and deletions,** which go through the mount: six to ten requests, and a lock on every step of the path.
- **Files in shared directories.** In 12 s, two in five still went through the mount, at nine requests each. Most were a writer's first in that directory. But two writers in 100 directories also need 200 leases, and a ring had 128.

## What we changed

| | |
|---|---|
| A ring has 256 leases | One in a busy directory uses only as much of its filter as it needs, so the memory that is touched is less than before |
| The node keeps them by directory (`node/rings/names.rs`) | Each of its operations used to go through all of them, several times |
| No `getpid` until the program has called `vfork` or `clone` | It was made for every call, to notice a child in our memory. A `vfork` that goes past the C library is no longer noticed |
| Paths and records are copied less | |

`tar --xattrs` went from 60 system calls for a file to 50. In the main job (16 nodes, 27,000 a second, 20 s, run alternately) writers went from 21.8 and 21.6 µs to 19.5 and 19.9, and nodes from 42.3 and 41.3 to 40.0 and 40.3.
**That is 4% of the whole, and nowhere near 70% of the library.**

## What we left

| | |
|---|---|
| Not blocking signals | It needs every handler wrapped, or a program that has none. Python, `rsync` and any Rust program have some |
| Keeping a directory's anchor, or a blank descriptor, between files | The first keeps the mount busy, and either must be checked at each use. In a loop, a blank one saved 0.4 to 0.5 µs |
| Leases longer than ten seconds | A writer comes to each shared directory every 2.4 s at the peak, so one such file in five renews its lease through the mount. But that is when the kernel judges the program again |
| Retags through the ring | They are of other nodes' files, and a ring never waits for a lock ([104](104-three-rules-for-a-ring.md)) |
| Spinning for the library's lock | Two threads met there for at most one file in ten |

## NetCDF

[105](105-what-archivers-really-call.md) said that NetCDF-4 reads from a new file. In our trace it doesn't: it makes one `flock` and some 35 writes. The leader decides every `flock`, so a ring can't. With HDF5's own switch
`HDF5_USE_FILE_LOCKING=FALSE`, 300 files took 1.56 and 1.87 s by mount, and 1.40 and 1.11 s under `shoal run`; HDF5 itself takes 0.87. With locking on they took 1.65 and 3.44 s by mount, and **2.52 and 4.76** under `shoal run`.
We don't set that switch for the user, since it changes what other programs see. Classic files do read back, near their end, and get a real descriptor then.

## A race that a test found

The node ended leases when it found a mount read-only that hadn't been so at its last look ([112](112-six-small-wrong-answers.md)). On the busy machine `a_mount_that_is_made_read_only…` failed once. By reading: it had made the mount writable, got a lease, and made it
read-only again, all between two looks. Now leases end at every look that finds any Shoal mount read-only. For a program that always has such a mount in sight, they last a second.

A new test of `vfork` showed that a child which made a file took the ring from its parent for good: it noted in their shared memory that the mount gave none. That is mended too.

## The plain mount

A file of the main job is 8.8 requests, and the node's thread makes one `read` and one `writev` for each, and next to no other call. In a profile of the whole cluster, `answers.rs`, `setters.rs` and `unflushed.rs` together had 0.25% of the samples,
not counting their hash tables. Half of all samples are in the kernel, on the writers' threads and that one, mostly waking each other. We changed nothing there; [103](103-the-requests-of-a-new-file.md) says why each request stays.
