# Where it ends

## The problem

Each check of the kernel's cache had found another race, and each had been patched or listed as a limit. The list didn't say which were ours. The rule now is that a wrong answer is the platform's only if the kernel gives it by
itself, libfuse's `passthrough_ll` gives it too, and no daemon could prevent it or turn it into an error. We went once through [posix.md](../../docs/differences.md) and the limits of P2.

| Outcome | |
|---|---|
| Mended ([67](067-one-rule-for-mapped-pages.md), [68](068-a-size-that-is-out-of-date.md)) | Pages that lagged behind a write-back or a truncation. Stores that undid writes. Atomic instructions, and SQLite's WAL. Dirty pages in a failover. False ends on dead mounts, on nodes without a lease, and on mounts that root didn't make |
| Refused | Unseen `RWF_APPEND` and `RWF_NOAPPEND`, and the kernel's own truncation. Stores behind a fence |
| Errors already | `ESTALE` for nameless files behind a fence, and in racing moves. `EPERM` for a new owner on a paused node. `EDEADLK` for description locks |
| The platform's | [Nine](../../docs/differences.md#limits-of-the-platform), two of them new |
| **Neither, at first** | A late warden, three narrow false ends, and busy directories' times. [97](097-work-with-a-bound.md) and [98](098-no-false-end.md) took those up, and [this is left](../../docs/known-issues.md) |

## The platform's

We ran `limits.py` on two mounts of Shoal, and on two of `passthrough_ll` (libfuse 3.14) over one directory, on Linux 7.3.0.

| Case | Shoal, mounted by root | `cache=never` | `cache=auto` |
|---|---|---|---|
| `sendfile_zeros`, `suspended_mapping`, `append_position`, `asynchronous_noappend`, `directory_lock`, `old_parent` | wrong | wrong | wrong |
| `unheard_syncfs` | right | wrong | wrong |
| `read_into_mapping` | wrong | it can't map | wrong, when the source's mount is `cache=never` |

The last is new, and came from reading `invalidate_inode_pages2`. A direct read pins the page that it will fill, and the kernel drops the page all the same. Any `open` of the mapped file has always done that. Since
[67](067-one-rule-for-mapped-pages.md), another node that merely reads the file does too.

A daemon could turn the `getcwd` in `old_parent` into an error, by keeping a lock on the name of every directory that its kernel has. `..` would stay wrong, so we didn't.

### Pages that are mapped many times

We read the source of Linux 6.1. `dup_mmap` links each of a child's mappings into the file's tree with no request to the daemon, and a fault on a page that is cached makes none either. To drop a page, `unmap_mapping_range_tree`
goes through that tree one mapping at a time, and those that it hasn't reached can still be read. Ending the connection unmaps nothing. So the work has no bound even for a single page, and a daemon could prevent it only by letting nothing be mapped or run.

`multiplied_mapping` makes its copies with `mremap`, which needs no processes. With 16,000 copies of 64 MiB it was wrong on Shoal, and with two it was right. It was wrong on `passthrough_ll` with `cache=auto` too, which drops no pages for a paused daemon at all.
A node that has its lease isn't affected, since its recall waits for the drop.

## Two that stay

**A former mode, on a mount that root didn't make** ([78](078-an-independent-check.md)). We built none of these:

| Option | Flaw |
|---|---|
| Hold the recall until our answer is in | The kernel notes its version of the attributes before it queues the request (`fuse_do_getattr`). So a revocation that was sent before we could know of the request spoils the answer too, as does a local write |
| Fail the request while the mode is in doubt | Nothing would ever end the doubt, and `stat` sends the same request |
| Check again in the daemon | It hears of no `access`, and of no call that the kernel has wrongly refused. To do all checks itself, it would have to give up the kernel's cache of names |
| Look at the file by a path | It may have none. And the caller may hold a directory's lock that the lookup needs |

A daemon that kept nothing in the kernel could prevent it, so it isn't the platform's, and stayed listed as ours. [108](108-a-mode-that-the-kernel-is-seen-to-have.md) has since mended it.

**Flipped bits in both copies of the last batch** ([damage.md](../../docs/internals/damage.md#limits)). A checksum for each sector would tell rot from a torn write, but a batch has one for the whole, so that changes the format.
Comparing the copies doesn't do: a power loss can tear each in a different place, and refusing that would keep a sound volume from starting. It has since been [mended](110-rot-or-a-torn-write.md).

## Whether this kernel has the fix for `sendfile`

| Option | |
|---|---|
| Go by the version | 6.12.124 has the fix and 7.3.0 doesn't, and distributions add their own. Kept only for mounts that root didn't make |
| Provoke the zeros | Not seeing them proves nothing |
| Try a file of the volume | It needs one that we may read, and a leader |
| **Mount one file outside the tree, which claims to be empty but gives a byte when asked** | A mended kernel asks. It takes no race |

A test holds the probe's answer against whether a `sendfile` on the real mount leaves a page in the cache. **We have run it only on a kernel without the fix.** That a mended one asks is from the source of 6.12.124.

## Busy directories, looked at again

We asked whether a program could be misled by the answers of [05](005-busy-directories.md). A link count of 1 is what btrfs always gives, and `find` then doesn't count. A time of "now" makes `make`, a backup or a reader of a maildir
look once too often. Neither hides anything, and exact answers would cost a commit on every writer for each path through the directory. So they stay.

But the *exact* time could hide a change. It was the latest of the inode's and the stamps'. After `touch -d tomorrow`, or a change by a node whose clock is ahead, changes under joint locks left it as it was.
Stamps are always newer than the inode, so they now replace its times. Among stamps, the latest is moved on by a few microseconds that depend on the others, so that a slow clock's change shows too, but for one chance in 99,991.
A counter in each stamp would leave no such chance, but changes the format, and would carry a directory that is busy for hours into the future. [112](112-six-small-wrong-answers.md#a-busy-directorys-time) has since found room for a small one.

## A warden that dies

A node whose warden had been killed logged a warning and went on, so a pause at any later time left its pages stale. A daemon can prevent that. It now finds out with its next renewal, and leaves.
Starting another warden would keep the mount, but that one would have to be told all that the first knew before the lease could close. We took the simpler way.
