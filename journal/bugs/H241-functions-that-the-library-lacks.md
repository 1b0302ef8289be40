# H241: `shoal run` offered functions that an older C library lacks

**How it showed.** An independent check of the clients found it. With the GNU C library 2.31, `dlsym` found our `fstatat64` and `closefrom`, where a program would otherwise fall back on a system call. The first gave `ENOSYS`, and the second closed nothing.
Listing the other such names showed a second case: `aio_read` and `forkpty` gave `ENOSYS` to a module that had brought `librt` or `libutil` in for itself alone.

**Cause.** The library exports every hook, and one with no function behind it failed (`preload/entry.rs`).

**Fix.** Each has a substitute, mostly the plain system call (`preload/missing.rs`). For the second case, the first call loads the library that has the function.
Hiding such names from `dlsym` wouldn't have covered weak symbols. Where the C library has the function, nothing changes.

`_Fork` becomes `fork` there, and so runs the handlers of `pthread_atfork`. The substitutes for what 2.31 already has (`statx`, `renameat2`, `preadv2` and a few more) are untested.

**Tests.** The trials `run-offers-missing-functions` and `run-substitutes-for-functions`, each seen to fail.

**Cost.** None.
