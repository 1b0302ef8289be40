# H624: an append waits for a detached mount in a sandbox (open)

**Found by** a review of the code.

**How it shows.** A node may not call `fsopen`, and can't see its callers. One of those changes the mode of an open file, and `umount -l` detaches the mount. Another node's append then waits until the file is closed.

**Cause, from reading.** The node learns that such a caller has run by looking at the file (`fuse/marks.rs`). It has no path left, and can't mount itself again. No fix has been tried.

**Test.** `append-waits-for-a-detached-mount-in-a-sandbox` is expected to fail.
