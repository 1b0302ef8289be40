# L521: a direct read into a page that another program faulted in is lost silently (open)

**How it showed.** An independent tester found it. Two programs mapped a file, and one loaded from it. The other then read directly into that page from another mount, while the first closed a descriptor and mapped the file again.
The read was lost, as in [L13](L13-read-into-mapping.md), but the reader's `fsync` of the descriptor that it had mapped returned 0.

**Cause,** by reading. The node looks for such reads only in processes that have asked it for a page of the file, and in their descendants (`note` and `threads_of` in `fuse/fillers.rs`). A program whose pages are all in the cache asks for none.

**A fix** that wasn't tried is to note each process that opens the file with `O_RDWR` too.

**Test.** The trial `direct-read-into-anothers-page`, which is expected to fail. It failed 6 runs of 6 on each of two builds, and passes if the pages aren't dropped.
