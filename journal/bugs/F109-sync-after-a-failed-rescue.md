# F109: an earlier sync took the error of a lost read

**Found by** a review of the code.

**How it showed.** The warden failed to keep a pinned page. Another program's sync got the error. The read then ended, and its own program's sync succeeded without the bytes.

**Cause.** The loss was reported as if it had happened when the page was dropped. It happens when the read ends, which we can't see.

**Fix.** Every sync of that file fails while it stays open or mapped on the node, and one more after that (`fuse/losses.rs`).

**Test.** The trial `sync-succeeds-after-a-failed-rescue`.

**Cost.** After such a failure, all programs on the node must close the file before its syncs succeed again.
