# H323: on a user's mount, a fault, a write and a `link` could stall one another for three leases

**How it showed.** An independent tester of the clients found it, with one node and no fault of any process. Three programs mapped, wrote and linked one file of the mount's top directory. Their calls took 10.5 s, in 3 runs of 3. In a subdirectory they took 0.1 s. Nothing is lost.

**Cause.** The `link` holds the top directory, and waits for the inode's lock. The write holds that, and waits for a page. The page's read waits for the bell (`wait_for_bell` in `fuse/mounted/data.rs`), which a user's mount looks up in the top directory. Only the limit of three leases ends it.

**Fix.** The hidden mount ended it. A user's mount now refuses shared mappings, so the bell has gone, and no fault waits for a lookup.

**Test.** The trial `users-link-beside-a-first-fault`, which passed in five runs of five.
