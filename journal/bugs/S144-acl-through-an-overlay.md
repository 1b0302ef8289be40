# S144: an ACL that was set through an overlay took no right away

**How it showed.** An independent tester of the clients saw an overlay, whose upper layer was on a mount, allow accesses that it refused on tmpfs. Random changes by four users, on both, then showed that each such difference followed the setting of an ACL.
After `setfacl`, others could still read a file that was now closed to them, or couldn't read one that was open.

**Cause.** Setting an ACL changes the mode, but FUSE's answer carries no attributes. The kernel asks again before it checks a permission of its own. An overlay doesn't: it copies the mode that the kernel has as the call returns, and judges by that copy.

**Fix.** Before it answers, the mount has the kernel take the new mode in, by the look that it would have made at the next check (`fuse/mounted/modes.rs`).

A node that can't open a file by its number looks by a path, which can wait for a rename that waits for this call. It gives up after a second. By reading, the overlay then keeps the old mode, as it does if the node has no way to the file.

**Test.** The trial `acl-through-an-overlay`, seen to fail.

**Cost.** Setting an ACL that changes the mode takes a thread and a few requests more.
