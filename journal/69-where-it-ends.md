# Where it ends

## The problem

Each check of the kernel's cache had found another race, and each had been patched or listed as a limit. The list didn't say which were ours. The rule now is that a wrong answer is the platform's only if the kernel gives it by
itself, libfuse's `passthrough_ll` gives it too, and no daemon could prevent it or turn it into an error. We went once through [posix.md](../docs/posix.md) and the limits of P2.

| Outcome | |
|---|---|
| Mended ([67](67-one-rule-for-mapped-pages.md), [68](68-a-size-that-is-out-of-date.md)) | Pages that lagged behind a write-back or a truncation. Stores that undid writes. Atomic instructions, and SQLite's WAL. Dirty pages in a failover. False ends on dead mounts, on nodes without a lease, and on mounts that root didn't make |
| Refused | Unseen `RWF_APPEND` and `RWF_NOAPPEND`, and the kernel's own truncation. Stores behind a fence |
| Errors already | `ESTALE` for nameless files behind a fence, and in racing moves. `EPERM` for a new owner on a paused node. `EDEADLK` for description locks |
| The platform's | [Eight](../docs/posix.md#limits-of-the-platform), one of them new |
| **Neither, at first** | A late warden, three narrow false ends, and busy directories' times. [97](97-work-with-a-bound.md) and [98](98-no-false-end.md) took those up, and [this is left](../docs/posix.md#wrong-answers-that-remain) |

## The platform's

We ran `limits.py` on two mounts of Shoal, and on two of `passthrough_ll` (libfuse 3.14) over one directory, on Linux 7.3.0.

| Case | Shoal, mounted by root | `cache=never` | `cache=auto` |
|---|---|---|---|
| `sendfile_zeros`, `suspended_mapping`, `append_position`, `asynchronous_noappend`, `directory_lock`, `old_parent` | wrong | wrong | wrong |
| `unheard_syncfs` | right | wrong | wrong |
| `read_into_mapping` | wrong | it can't map | wrong, when the source's mount is `cache=never` |

The last is new, and came from reading `invalidate_inode_pages2`. A direct read pins the page that it will fill, and the kernel drops the page all the same. Any `open` of the mapped file has always done that. Since
[67](67-one-rule-for-mapped-pages.md), another node that merely reads the file does too.

A daemon could turn the `getcwd` in `old_parent` into an error, by keeping a lock on the name of every directory that its kernel has. `..` would stay wrong, so we didn't.

## Whether this kernel has the fix for `sendfile`

| Option | |
|---|---|
| Go by the version | 6.12.124 has the fix and 7.3.0 doesn't, and distributions add their own. Kept only for mounts that root didn't make |
| Provoke the zeros | Not seeing them proves nothing |
| Try a file of the volume | It needs one that we may read, and a leader |
| **Mount one file outside the tree, which claims to be empty but gives a byte when asked** | A mended kernel asks. It takes no race |

A test holds the probe's answer against whether a `sendfile` on the real mount leaves a page in the cache. **We have run it only on a kernel without the fix.** That a mended one asks is from the source of 6.12.124.

## Busy directories, looked at again

We asked whether a program could be misled by the answers of [05](05-busy-directories.md). A link count of 1 is what btrfs always gives, and `find` then doesn't count. A time of "now" makes `make`, a backup or a reader of a maildir
look once too often. Neither hides anything, and exact answers would cost a commit on every writer for each path through the directory. So they stay.

But the *exact* time could hide a change. It was the latest of the inode's and the stamps'. After `touch -d tomorrow`, or a change by a node whose clock is ahead, changes under joint locks left it as it was.
Stamps are always newer than the inode, so they now replace its times. Among stamps, the latest is moved on by a few microseconds that depend on the others, so that a slow clock's change shows too, but for one chance in 99,991.
A counter in each stamp would leave no such chance, but changes the format, and would carry a directory that is busy for hours into the future.

## A warden that dies

A node whose warden had been killed logged a warning and went on, so a pause at any later time left its pages stale. A daemon can prevent that. It now finds out with its next renewal, and leaves.
Starting another warden would keep the mount, but that one would have to be told all that the first knew before the lease could close. We took the simpler way.
