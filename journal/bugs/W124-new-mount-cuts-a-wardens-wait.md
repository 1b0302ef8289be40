# W124: mounting again at once gave the dead mount a false end

**How it showed.** An independent tester of the fix of W23 starved a caller from outside the node's process namespace in `fchmod`, killed the node, and ran `shoal mount` on its directory.
Another node's append returned in a second, and a read on the dead mount then stopped at the old size for good. It was so before that fix too.

**Cause.** While the warden [waits for such a caller](W23-silent-node-keeps-pages.md#an-unseen-setter-on-a-dead-mount) it fails every request, so the mount looks dead. The new one took it out with `MNT_FORCE`, which aborts the connection and so ended the wait.

**Fix.** A mount that already fails every call is only detached (`attach.rs`). Either it has been aborted, or its warden will see to that.
And the warden gets hold of a directory of the mount before it fails the first request, so that the detaching can't take its way in (`last_setters.rs`).

**Test.** The trial `unseen-setter-and-a-new-mount`, which failed before.

**Cost.** The new mount shares the wait for the dead node's locks. If the path to the old one hangs, its calls fail up to 5 s later.
