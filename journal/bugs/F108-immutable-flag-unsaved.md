# F108: `chattr +i` was lost after `syncfs`

**Found by** an independent test of the mount.

**How it showed.** Without loop devices, another node could delete from a directory that had been made immutable and synced.

**Cause.** `syncfs` can't reach such a mount, so it commits each change. The `ioctl`s didn't.

**Fix.** The flags' and the commands' `ioctl`s go through `commit_if_due` too.

**Test.** The trial `immutable-flag-unsaved-by-syncfs`.

**Cost.** A commit for each such call, on such mounts.
