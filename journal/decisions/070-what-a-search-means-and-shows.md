# A search means what it says, and shows what `find` would

## The problem
Two trials on `b80757e`, and a reading of the code:

| | Expected | Seen |
|---|---|---|
| `survey=NR-*`, after any user has tagged one file with the literal `NR-*` | 3 files | 1 |
| A search given a subdirectory that holds one match | 1 | 2: the directory was ignored |
| A user's search, with a match below a directory of mode 711 | `ours/own` | Also `drop/secret/f`, a name that it couldn't list |
| A search in a container that has only `ours`, by a root with no capabilities | `own` | The whole volume |

[Entry 44](044-ranges-and-not.md#a-query-or-a-tag) let the data decide between a tag and a query, so that every file could be found by its plain tag.
**That was wrong:** it thought of one user's files, and not of one user changing another's question.

## What an argument means
The text alone decides (`format/filter/argument.rs`), for the command and for Python alike.

| Option | Why not |
|---|---|
| Everything is a tag, unless `--query` is given | The usual query silently finds nothing when the flag is forgotten |
| Everything is a query, unless `--exact` is given | `site=North Sea` becomes a mistake, and plain tags were promised |
| **A query if it reads as one, and otherwise a tag** | A broken query could pass for a tag and find nothing, so text that was surely meant for one is refused |

It costs this: a value such as `a*`, `1..3` or `Portland OR` needs `--exact`. `--under` had the same flaw, since it tried a relative path from the mount
and then from the working directory. Now its spelling decides.

## Who finds what
The `ioctl` is made on an open directory, so the kernel vouches for it. A client that merely *said* where it was could lie. That directory is the top: the walk up
from each hit ends there, and asks for list and search permission at each step. This confines bind mounts and chroots with no knowledge of either.

User 0 used to see everything. Now a capability does, in the mount's own user namespace. A thread that the node can't see is refused, since guessing would either leak
or silently leave files out. The node's other checks took any capability in any namespace. They only repeat the kernel's, so they follow its rule: a foreign capability counts over
files whose owner that namespace has. To ignore it altogether would break `chown` and `tar x` in containers without root.

Confining to a directory doesn't hide what a container has *masked* with another mount. The node reads the caller's mounts for that (`fuse/control/covers.rs`). It takes the
descriptor from the caller's own call, and refuses one from another mount namespace, whose covers the table wouldn't show. A caller with `CAP_SYS_ADMIN` skips all this,
which keeps a table of hundreds of mounts out of the main job's searches.

## What it costs
A search by root from the root makes a few more system calls, which [don't show](071-paths-in-bounded-memory.md#what-it-costs). A search from a subdirectory reads
the inode of every match in the volume, even to count, because the index knows nothing of directories. Its time therefore still says how common a tag is.
