# What archivers really call

## The problem

The prototype took `open`, `write`, `fsetxattr` and `close`, and did nothing for the programs that archives are filled with. `strace` shows why. For each file:

| Program | Calls |
|---|---|
| GNU `tar --xattrs` 1.34 | `mknod`; `setxattr` by a path through `/proc/self/fd`; `open` again; `write`, `futimens`, `fchown`, `fchmod` |
| `rsync -aX` 3.5 | `open` of the final name, which must fail; a temporary name with six random letters; `stat` twice; opens it twice more; `flistxattr`, `fsetxattr`, `utimensat`, `fchmod`; `rename` |
| `cp -a` 9.1 | `FICLONE` and `copy_file_range`, which must fail; `fstat`; the mode as an ACL |
| Python | `fstat`, `isatty`, `lseek`; and `setxattr` by path, after the `close` |

One call that goes to the mount ends the file's lease, and costs a lookup and an open as well. So it is all of them or nothing.

## The choice

- **A file stays leased after it is closed,** until 16 newer ones have been made. The library keeps its attributes, by the same code that the node judges calls with, and so can answer `stat` and open it again.
- **A lease is on a whole directory where it can be,** with a Bloom filter of the names that may be taken. The prototype leased the gap between two names, which `rsync`'s random ones never stay in.
  A name that isn't in the filter is surely free, so the library can also answer `ENOENT`. Beyond 8,192 names, or in a directory that other nodes are filling, the lease is on the names that follow the last one.
- **The kernel follows the directory's part of each path,** by one `statx` that asks no server. Remembering directories would save that, and would need its own rules for renames, links and mounts.

Reading is left out. So NetCDF-4, which locks its file and reads from it, gets a real descriptor at once and is no faster.

## The figures

One process and one mount, 10,000 files in ten directories, with three tags each; 95% hold 64 bytes and the rest 4 KiB. Seconds, run alternately, on builds without link-time optimisation.
The machine was busy, with a load of 50 to 90 on 32 cores, so these show only the rough size of the gain. The first of each three is from an earlier build.

| | The mount | `shoal run` | Local ext4 |
|---|---|---|---|
| `tar --xattrs -x` | 1.85, 2.90, 1.46 | 0.32, 0.56, 0.28 | 0.36, 0.58, 0.30 |
| `rsync -aX` | 3.51, 2.72, 3.63 | 0.78, 0.79, 0.82 | 0.44, 0.66, 0.62 |
| `cp -a` | 3.54, 1.84, 1.38 | 0.58, 0.50, 0.46 | 0.34, 0.33, 0.32 |
| Python | 3.38, 0.96, 1.04 | 0.31, 0.30, 0.32 | 0.29, 0.33, 0.35 |

`tar` and Python are as fast as on the local disk. The aims of 10, 5 and 5 times the mount for `tar`, `rsync` and Python were not met here: they were 5.2 to 5.8, 3.4 to 4.5, and 3.2 to 11.
On a debug build, 200 small NetCDF-4 files took 0.68 s by the mount and 0.67 s under `shoal run`; classic ones took 0.13 and 0.07 s. The bytes were the same.

The main job with four nodes, for 8 s on that machine, made 11,600 files a second by mount, 64,500 under `shoal run`, and 168,000 by library. That is 38% of the library, where the aim is 70%.
In another such run a file in a writer's own directory took 23 µs. The rest of the time went to what still needs the mount and other nodes: 783 µs on average for the 5% of files in shared directories,
and 3.2 ms for each retag or deletion. Those come to 39 and 32 µs for every file made.
