# W25: `getcwd` lags while a directory's `rename` or `rmdir` hasn't returned (open)

**How it showed.** In the check of the promises, one node's `rmdir` failed with `ENOENT`, and 2 ms later `getcwd` on another still gave that path. The third node's `rmdir`, which had removed it, returned 3 ms after that.

**Cause.** `getcwd` makes no request. The change waits for every kernel to follow ([W13](bug-W13-old-parent.md)), but other calls can see it as soon as it is made.

**Why no fix is whole.** Take a program in that directory on each of two machines. Each kernel changes its answer at some moment, and nothing can hold a `getcwd` back or make it fail in between: before that moment it gives the old path, and after it the new.
Two kernels can't be changed at one instant, so one program can see the change and the other then miss it. It is the argument of [sizes out of step](114-the-end-of-the-list.md#sizes-out-of-step).

The case that showed could be mended, by making every request that would reveal the change wait for the notice, as is done for sizes. But the kernels follow by just such requests, and a waiting lookup holds the lock that they need. It hasn't been tried.

**Test.** The trial `working-directory-out-of-step` is expected to fail.
