# L380: another program's `open` lost a direct read into a mapping, and a sync succeeded

**How it showed.** An independent tester saw it while attacking the fixes of [L324](L324-sync-just-after-a-direct-read.md) and [L325](L325-close-just-after-a-direct-read.md), on a user's mount.
A program read directly from a local disk into a shared mapping, and synced or closed the file, while another kept opening and closing it. After a sync had succeeded, 3 of 175 reads were gone, against none of 251 before those fixes. A second run lost none.

The tester's program wasn't kept. A new one lost 14 of 302 reads so, each after a `close` and an `fsync` of the mount's top directory, which is how L325's trials sync. It lost none silently in over 5,000 that the file's own sync had vouched for.
So what follows fits what was seen, but isn't proved to be the same. Neither cause is in the code that those fixes changed. The new program wasn't run on the build before them.

**Cause.** There were two.

- Unless told otherwise, the kernel drops a file's pages some time after our answer to each `open`. We told it to keep them only once a writable mapping had been given a page. An `open` that crossed the first fault so dropped pages that the read had pinned ([L13](L13-read-into-mapping.md)).
- The node saw that loss, but only a sync of that very file, or a `syncfs`, told of it. Any sync vouches for the whole mount. The kernel's own note of the failed write-back can go to the other program's `close`.

**Fix.** Once a file is open with `O_RDWR`, further opens keep its pages (`may_keep_pages` in `fuse/mounted/opens.rs`). That doesn't go for a file that was last closed with pages in the cache: those are stale, `sendfile` would read them, and we can't tell when the first `open` has dropped them.
And a program that may have lost a read fails its next sync, of whatever file or directory (`check_program` in `fuse/fillers.rs`).

**Cost.** Such a program can have two syncs fail for one loss, if the kernel fails the first without asking us.

**What is left** is listed with L13. An `open` can still lose such a read if the file was mapped and closed on that node before, or if it began before the file was open with `O_RDWR`. The syncs above then fail.
Another program's sync of another file doesn't, since any user can bring such a loss about, and could then fail everybody's syncs.

**Tests.** The trial `users-opens-beside-a-first-direct-read` lost 38 of 60 reads without the fix, and none with it. `other-sync-after-a-lost-direct-read` failed in each of its three cases.

An independent tester found no stale page in 13,000 reads, mappings and calls of `sendfile` and `splice` after another node's changes, with reopened files, write-only handles and pauses, on root's mounts and a user's.
But the fix as first made also failed the next sync of a program whose own earlier read into that file had been kept (H460, `sync-after-anothers-lost-direct-read`).
