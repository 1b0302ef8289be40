# W25: `getcwd` lags while a directory's `rename` or `rmdir` hasn't returned (the kernel's own)

**How it showed.** In the check of the promises, one node's `rmdir` failed with `ENOENT`, and 2 ms later `getcwd` on another still gave that path. The third node's `rmdir`, which had removed it, returned 3 ms after that.

**Cause.** `getcwd` makes no request. The change waits for every kernel to follow ([W13](W13-old-parent.md)), but other calls can see it as soon as it is made.

**Why no fix is whole.** Take a program in that directory on each of two machines. Each kernel changes its answer at some moment, and nothing can hold a `getcwd` back or make it fail in between: before that moment it gives the old path, and after it the new.
Two kernels can't be changed at one instant, so one program can see the change and the other then miss it. It is the argument of [sizes out of step](../decisions/114-the-end-of-the-list.md#sizes-out-of-step).

That is no mere argument. In the trial `working-directories-disagree`, two programs call only `getcwd` while a third node renames their directory. In each of two runs, one gave a former name after the other had given the new, within the first eight renames.
Neither makes a request, so there is nothing that a node could hold back. Nor can it have `getcwd` fail in between: dropping the name gives `ENOENT`, which says that the directory was removed, and detaches the mounts beneath it ([W6](W06-untouched-directory.md)).

The case that first showed could be narrowed, by making every request that would reveal the change wait for the notice, as is done for sizes. But the kernels follow by just such requests, and a waiting call holds the lock that they need.
That was [built later](#the-narrowing-built).

**Tests.** The trial `working-directories-disagree` is expected to fail.

## Is it the platform's?

**On a minimal daemon.** Three mounts of one directory were served by a daemon of 200 lines that caches nothing and sends no notice. After each rename on the first, the other two kernels were made to follow by a lookup each, side by side.
Two programs that only called `getcwd` disagreed in 7,943 of 8,754 renames.

**The claim, to be refuted.** No FUSE daemon can both let a directory be renamed while programs on two machines are in it, and keep their `getcwd` in step.
1. `getcwd` reads the kernel's names under RCU. It sends no request, and waits for no lock that a daemon can hold.
2. A daemon changes its answer in two ways only: a lookup of the new name moves it, and an invalidation makes it `ENOENT`.
3. Two kernels can't do either at one instant. So one gives the new path while the other gives the old, unless both first give `ENOENT`, which says that the directory was removed, and unmounts what is beneath it.

**An error instead?** POSIX lets `rename` fail with `EBUSY` for a directory that is in use. But the kernel doesn't say which directories are working directories, only which it still holds. So one idle shell, or one open file, on any machine
would forbid renaming every directory above it, which works on a local file system and works here. Stopping the programs meanwhile would be a new way of watching callers, and can't reach those outside the PID namespace.

**An independent check refuted step 2, by reading.** A daemon has a third move: it can first put the directory, on every kernel, under a hidden path that is longer than `PATH_MAX`.
`getcwd` then gives `ENAMETOOLONG`, and the GNU C library falls back on walking `..`, which the daemon can hold until the rename is made.

## That detour, tried

On the minimal daemon, with 17 names of 255 bytes for the hidden path, and every other request held meanwhile. The counts are of renames, for one of two programs.

| The programs call | Stale | `ENAMETOOLONG` |
|---|---|---|
| The GNU `getcwd`, with no detour | 318 of 318 | 0 |
| The GNU `getcwd` | 0 of 253 | 0 |
| The system call, which is all that musl does | 0 | 257 of 257 |
| `readlink` of `/proc/self/cwd` | 0 | 256 of 256 |

So it does work for one library. But `/proc/self/mountinfo` then gave the hidden path, which never existed, for a mount beneath the directory. And those errors meet a lone program at every rename above it, where today's answer is right.
The lag takes two machines, and word between them within one call. It was rejected: it trades a rare wrong answer for another, and for common errors.
Step 2 should read: a daemon can make `getcwd` give another path, or `ENOENT`, or `ENAMETOOLONG`, and all three are false.

## After the change has returned

The argument above doesn't cover these, and three were our own doing.

| The lag | Now |
|---|---|
| The change came from the library, which didn't wait | It waits, as a mount does |
| The node was removing a directory of its own, and so answered the notice after 0.1 s. Or it was renaming one, and the notice was of a removal | It waits. Following a removal takes none of the kernel's locks, so there is no circle |
| A starved caller had the parent's lock in the kernel, and our lookup gave up after a second | It goes on for a lease |
| The kernel can't follow for a lease, or its node has none | Stays. `getcwd` answers with no daemon at all, so the only other choice is that one stuck machine stops every rename of a directory for good. On a node with a lease the bound is ours: the lock's holder may be waiting for the renamer, and the node can't tell |
| A user's mount has no path to the new place | Stays. Only a lookup moves a name, and only root can open a directory by its number |
| Two nodes rename directories at once | Stays; see below |

**Two renames at once.** A kernel holds the parent's lock until its `RENAME` is answered, and the lookup of a new name needs that lock. On the minimal daemon, such a lookup waited and `getcwd` stayed old for as long as an unrelated `RENAME` in that parent was held.
So each kernel can follow the other's rename only once its own is answered, and the first to be answered returns with no further request. A daemon hears of neither before both locks are taken.
It could refuse one. The kernel tries once more after `ESTALE`, and that try could be held for its turn before it takes the lock. But that means knowing a thread's second try, which can't be done outside the PID namespace or once that try is spent. There a valid `mv` would fail.

**Tests.** `moves::a_rename_waits_for_a_kernel_in_which_a_starved_caller_has_locked_the_parent` and `owners::the_library_moves_or_removes_a_directory_only_once_other_kernels_have_followed`.
`nodes_that_remove_each_others_working_directories_do_not_wait_for_each_other` now allows no lag, but it doesn't force the tenth of a second that the old code needed to fail.

**Cost.** The library's `rename` and `rmdir` of a directory that other nodes may have seen take a round trip to each, and a lease if one is silent.

## The narrowing, built

Paths through the parents now wait on every node until all kernels have followed ([the decision](../decisions/cordons-round-moved-directories.md)). They wait before they take a lock, which avoids the hang that we feared.
So the case that first showed is mended, and `working-directory-out-of-step` passes. What makes no request, or follows no path, can still show the change early: `working-directories-disagree` stays.
