# W40: Python's `Mount.search` gave another file's path once its directory was renamed

**How it showed.** An independent tester of the clients found it. Another node renamed a `Mount`'s directory, and made a new one in its place. A search then gave paths in the new one, of files that didn't match.

**Cause.** Since [the fix of L17](L17-python-after-lazy-umount.md) a `Mount` keeps to its directory by a descriptor. But it put the path that it was opened with before each hit, and read absolute paths by that too.

**Fix.** It asks the kernel for the directory's path for each hit and each absolute path, and tries a new one before it uses it (`python/shoal/_mount.py`). If no path leads there, as after `umount -l`, those raise `ESTALE`. Relative paths still work.

**Test.** `test_a_mounts_absolute_paths_are_those_that_its_files_have_now`, seen to fail.

**Cost.** A `readlink` for each hit, and for each call with an absolute path. The path is the kernel's, so it is as fresh as [that of `getcwd`](W25-getcwd-out-of-step.md).

**A directory that a mount covers.** An independent tester of the fix found that hits then led into that mount, since the kernel's path stays the same and so wasn't tried again.
A search now tries it for its first hit, and whenever the table of mounts has changed. The trial `python-search-of-a-covered-directory` was seen to fail. It costs a descriptor and two `stat`s for each search, and a `poll` for each hit.
