# H91: tagging, linking or renaming a file beside its truncation stalled it on every node

**How it showed.** An independent tester of the fix of [H36](H36-resizing-beside-sendfile.md) found it. One node truncated a file that it had open for reading, and tagged it, while another called `fstat`. All stood still for a lease.

**Cause.** H36's first circle, by other requests. They hold the inode's lock but didn't end the resizer's turn, so they queued behind a recall that waited for it. The resizer never looked idle: its next call waited for the inode's lock.

**Fix.** Setting or removing an attribute, `link`, `unlink` and `rename` end that turn (`fuse/resizers.rs`).

That left an `unlink` or `rename` by a caller outside the node's process namespace, when it is in doubt which file the kernel has locked. It now ends the turn of each file that it may be.

**Test.** The trial `truncation-beside-tagging`, which was seen to fail without the fix for tags, links and renames. `unseen-rename-beside-a-truncation` fails without the second part.

**Cost.** In that doubt, the turn of a file that is being truncated just then can end early. By reading, [H27](H27-truncation-beside-a-fault.md) could then recur, if another node truncates it too and its last page is being read.
