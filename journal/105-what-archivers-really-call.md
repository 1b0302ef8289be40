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

One process and one mount, 10,000 files in ten directories, with three tags each; 95% hold 64 bytes and the rest 4 KiB. Seconds, run alternately, on a machine that was busy with other work.

| | The mount | `shoal run` | A local disk |
|---|---|---|---|
| `tar --xattrs -x` | 1.85 | 0.32 | 0.36 |
| `rsync -aX` | 3.51 | 0.78 | 0.44 |
| `cp -a` | 3.54 | 0.58 | 0.34 |
| Python | 3.38 | 0.31 | 0.29 |
