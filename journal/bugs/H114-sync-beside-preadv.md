# H114: a sync beside `preadv` into a mapping stalled for a lease

**How it showed.** An independent tester of the fix of [L13](L13-read-into-mapping.md) found it, on a lone node.

**Cause.** The write-back's look read the caller's list of buffers, and so waited behind a `munmap`, which waited for a fault, which waited for the write-back.
A look that is stuck is given up. But this one was stuck in the peeker, and the node watched only its own thread.

**Fix.** The peeker says which of its threads makes each access, and the node watches that (`acting_for` in `fuse/peeker.rs`).

**Test.** The trial `sync-beside-direct-preadv`.

**Cost.** One more small message for each access. A write-back whose look is given up goes unwatched, as L13 says.
