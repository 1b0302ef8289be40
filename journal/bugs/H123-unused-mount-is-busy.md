# H123: after the fix of L9, a user's mount can be busy though nobody uses it (open)

**How it shows.** An independent tester of that fix found two ways to have `fusermount3 -u` fail with `EBUSY`, where user namespaces are forbidden. The build from before was never busy.

- Right after a program has exited with 500 unnamed files open with `O_RDWR`: 6 times in 8. With one file it never did.
- For as long as a file is open with `O_RDWR` through a bind mount, the original is busy: 8 times in 8.

Since the fix of [L126](L126-held-mount-turns-read-only.md), every writable bind mount is held too, and is busy in the same way.

**Cause.** A node that can make no copy of its mount [holds the mount itself](L09-unheard-syncfs.md#a-spare-way-to-the-bell) while any file could be mapped for writing. `umount` counts that like any other use.

**Why it is open.** These were weighed, from reading, and none was built:

| Way | Why not |
|---|---|
| Let go at `FLUSH`, which `close` waits for | A mapping outlasts its descriptor. Only `RELEASE` says that neither is left, and the kernel sends that after `close` or `exit` has returned |
| Hold only from `mmap` on, or from the detaching | The node hears of neither in time |
| Hold the bind mount that the file is on | An `OPEN` doesn't say which that is. The node could look at the caller's descriptors afterwards, but they can have been passed on or closed by then |
| Hold nothing while there are several mounts | Stores are lost if all are detached at once |
| Have `fusermount3` make a second mount to hold | It always opens a new connection |

Without the hold, `syncfs` returns 0 and loses stores. That is worse than an `umount` that must be made again, so the hold stays.

**Test.** The trial `users-unused-mount-is-busy` is expected to fail.
