# L121: `syncfs` lost stores on a detached mount that had begun with `--ro`

**How it showed.** An independent tester of the fix of L9 made a user's mount with `--ro`, and had root remount it for writing. A program mapped a file, the mount was detached, and the program stored and called `syncfs`.
That returned 0, and all the stores were lost when the node was killed. It was so before that fix too.

**Cause.** The [spare copy](L09-unheard-syncfs.md#a-spare-way-to-the-bell) is made as the mount begins, and no remount reaches it. So it stayed read-only, and the bell couldn't be opened through it.

**Fix.** The node takes that flag off its copy. The file system has one of its own, which still refuses every change until a remount.
The kernel lets only root do that. A user's node then goes without a copy, and holds the mount itself while a file is open with `O_RDWR`, as it does where user namespaces are forbidden.

**Test.** The trial `users-syncfs-after-a-remount`, which failed before. Root's half has none: its node could already open the bell by number, unless every open file had a lease.

**Cost.** Once it is writable, such a user's mount has [H123](H123-unused-mount-is-busy.md).
