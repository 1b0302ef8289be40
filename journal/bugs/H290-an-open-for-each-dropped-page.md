# H290: after a fix of L13, plain reads from a local disk make a recall slow (open)

**How it showed.** An independent check of that fix found it. A program had 3,000 dirty mapped pages, and one of its threads kept reading a local file into private memory. Another node's read of those 12 MB took 1.4 s, against 0.37 before the fix.
With busier reads on a user's mount, 47 MB took 24 s against 4.7. Those were development builds on a busy machine. A watcher of the file got thousands of `inotify` events that no program caused. Nothing was lost.

**Cause.** A page that is written back alone is read anew if its program has just read from a disk ([L13](L13-read-into-mapping.md)). The count in `/proc` doesn't say whether that read was direct, or where it went. Each such page takes a thread, an `open`, a `read` and a `close`.

**Why it is open.** Two changes were weighed, and neither was built. The fix of L13 stays, since a silent loss is worse.

- Asking only if the program has a descriptor with `O_DIRECT` would bring the loss back for one that closes it just after the read.
- Keeping one handle for a whole drop would save most of the time, but not the events. And we don't hear when the kernel's own drops end, so the handle would outlast them. It would make `umount` and `F_SETLEASE` fail meanwhile.

**Test.** The trial `recall-beside-plain-disk-reads` is expected to fail. It is listed as a race, since a read must come between two write-backs.
