# L190: setting an mtime lost a direct read into a mapping

**How it showed.** An independent tester of the fix of [W141](W141-mtime-replaced-by-a-write-back.md) found it. One program read directly from another file system into a shared mapping, while another set the file's mtime every 5 ms.
About one round in five lost a read, and its sync failed.

**Cause.** That fix had the stores written back by dropping the pages. A drop waits for the reads that are under way, but one can begin during it ([L13](L13-read-into-mapping.md)).

**Fix.** Nothing is dropped. The node calls `sync_file_range` on a handle of its own (`fuse/page_copies.rs`), and the pages stay where they are. `fsync` would need the inode's lock, which the caller has.

If the write-back fails, the kernel takes that to have been reported to us. So the call that sets the time fails with `EIO`, and so do the file's next syncs.

**Test.** The trial `direct-read-beside-a-set-mtime`. Without the fix it failed in 2 runs of 3, with about 8 rounds each. With it, none of 1,741 rounds lost a read.

**Cost.** W141 is back for a file that the node can't open. `inotify` shows the `open`. Like any write-back, this one can clean a pinned page, which is then watched ([L80](L80-a-cleaned-page-goes-unheard.md)).
