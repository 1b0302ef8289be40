# S13: a reader of the lowest priority ended the mount

**How it showed.** A user read a mapping from `SCHED_IDLE` threads on a busy core, while another node wrote the file. The write waited four leases, and then the reader's mount ended, for all its users.

**Cause.** A thread keeps the pages that it is reading locked until it next runs, and the drop waits for them. The node took four leases of that for a kernel that would never let go.

**Fix.** While a drop has lasted 50 ms, the threads that have read that file's pages are made to run, for a millisecond each time (`fuse/page_readers.rs`). And a node that has its lease waits for as long as it takes. Only one that is fenced or leaving still gives up, since it has nothing left to lose.

**Test.** The trials `idle-reader` and `idle-reader-ends-mount`. The simulation's test that such a node ends is replaced by `pages::a_node_whose_kernel_keeps_its_pages_keeps_their_lock_and_its_mount`, which still demands that the lock never goes before the pages.

**Cost.** Without the right to lend priority, or for a thread that has only touched pages which others had read, the other node's write waits until that thread gets a processor.

An independent check found that nothing tested any longer that a fenced node does give up, and added `pages::a_fenced_node_whose_kernel_keeps_its_pages_ends`.
A second had the idle thread read by `readahead`, by `sendfile` and from short-lived children. The mount lived, and no write took over 2 s.
