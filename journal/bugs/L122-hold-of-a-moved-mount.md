# L122: `syncfs` lost stores on a detached mount that had been moved

**How it showed.** An independent tester of the fix of L9 renamed the directory above a user's mount, where user namespaces were forbidden. A program mapped a file, the mount was detached, and the program stored and called `syncfs`.
That returned 0, and all the stores were lost when the node was killed. So it went on a bind mount whose original had been unmounted. It was so before that fix too.

**Cause.** Such a node [holds its mount](L09-unheard-syncfs.md#a-spare-way-to-the-bell) while a file is open with `O_RDWR`. It looked for that only at the path where it was made.

**Fix.** It takes the place from its table of mounts, and passes over those that are read-only (`Entrance::open_in_tree`). It follows that path without asking any FUSE server, which could be the node itself.
If its namespace has no directory of the mount at all, that is the open rest of L9.

**Tests.** The trials `users-syncfs-of-a-moved-mount` and `users-syncfs-of-a-bind-mount`, which failed before.

**Cost.** On such a mount, an `open` with `O_RDWR` reads the table of mounts unless the node has its hold already.
