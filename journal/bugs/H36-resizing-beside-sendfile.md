# H36: resizing a file of many pages stalled every node that used it

**How it showed.** An independent check of the fix of [H27](H27-truncation-beside-a-fault.md) had two nodes truncate a file of 100 KB, copy into it, zero part of it, load from it and send it. All calls stood still for a lease, or longer.

**Cause.** There were two circles.

- A resizer's turn lasts until it is seen to have left the kernel, which the next request under the inode's lock shows. But the next holder of that lock first asks for `security.capability`, and that request queued behind a recall, which waited for the turn.
- The kernel reads ahead, and keeps all those pages locked while the last one waits for its size to fall. A call that had zeroed an earlier page waited for them, and the size can't fall before that is through.

**Fix.** Reading an attribute other than an ACL joins a turn. A read of several pages fails if it finds the kernel's size too large, and the kernel then asks for each page as it is needed.

**Test.** The trial `resizing-beside-sendfile`. It failed 3 times of 3 with neither change, and as often with only the first.

**Cost.** After another node's truncation, or an outage, a file's first pages may be read one at a time.
