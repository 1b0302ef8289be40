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
