# W25: `getcwd` lags while a directory's `rename` or `rmdir` hasn't returned (open)

**How it showed.** In the check of the promises, one node's `rmdir` failed with `ENOENT`, and 2 ms later `getcwd` on another still gave that path. The third node's `rmdir`, which had removed it, returned 3 ms after that.

**Cause.** `getcwd` makes no request. The change waits for every kernel to follow ([W13](bug-W13-old-parent.md)), but other calls can see it as soon as it is made.

**Why no fix is whole.** Take a program in that directory on each of two machines. Each kernel changes its answer at some moment, and nothing can hold a `getcwd` back or make it fail in between: before that moment it gives the old path, and after it the new.
Two kernels can't be changed at one instant, so one program can see the change and the other then miss it. It is the argument of [sizes out of step](114-the-end-of-the-list.md#sizes-out-of-step).

That is no mere argument. In the trial `working-directories-disagree`, two programs call only `getcwd` while a third node renames their directory. In each of two runs, one gave a former name after the other had given the new, within the first eight renames.
Neither makes a request, so there is nothing that a node could hold back. Nor can it have `getcwd` fail in between: dropping the name gives `ENOENT`, which says that the directory was removed, and detaches the mounts beneath it ([W6](bug-W06-untouched-directory.md)).

The case that first showed could be narrowed, by making every request that would reveal the change wait for the notice, as is done for sizes. But the kernels follow by just such requests, and a waiting call holds the lock that they need.
That wasn't tried: it risks hangs, and the same wrong answer would remain.

**Tests.** The trials `working-directory-out-of-step` and `working-directories-disagree` are expected to fail.

## Is it the platform's?

**On a minimal daemon.** Three mounts of one directory were served by a daemon of 200 lines that caches nothing and sends no notice. After each rename on the first, the other two kernels were made to follow by a lookup each, side by side.
Two programs that only called `getcwd` disagreed in 7,943 of 8,754 renames.

**The claim, to be refuted.** No FUSE daemon can both let a directory be renamed while programs on two machines are in it, and keep their `getcwd` in step.
1. `getcwd` reads the kernel's names under RCU. It sends no request, and waits for no lock that a daemon can hold.
2. A daemon changes its answer in two ways only: a lookup of the new name moves it, and an invalidation makes it `ENOENT`.
3. Two kernels can't do either at one instant. So one gives the new path while the other gives the old, unless both first give `ENOENT`, which says that the directory was removed, and unmounts what is beneath it.

**An error instead?** POSIX lets `rename` fail with `EBUSY` for a directory that is in use. But the kernel doesn't say which directories are working directories, only which it still holds. So one idle shell, or one open file, on any machine
would forbid renaming every directory above it, which works on a local file system and works here. Stopping the programs meanwhile would be a new way of watching callers, and can't reach those outside the PID namespace.

**What this doesn't cover.** The [cases in which `getcwd` lags after the change has returned](../docs/posix.md#files-that-are-replaced-removed-or-moved). Those come from not waiting without limit for a kernel that can't follow.

**An independent check refuted step 2, by reading.** A daemon has a third move: it can first put the directory, on every kernel, under a hidden path that is longer than `PATH_MAX`.
`getcwd` then gives `ENAMETOOLONG`, and the GNU C library falls back on walking `..`, which the daemon can hold until the rename is made. Callers of the raw system call would get that error.
It is untried. So W25 stays among our own bugs.
