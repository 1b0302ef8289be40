# F112: a mount vanished when another node renamed a directory above it

**Found by** an independent test of the mount.

**How it showed.** A tmpfs was mounted beneath a directory that a program polled. Another node renamed that directory, and the tmpfs was gone.

**Cause.** The kernel asked about the old name, and was told that it had gone. It then unmounts all that is beneath.

**A first fix** told such lookups that the directory was still there, until this node had followed the rename. It read only the node's own table of mounts, and went by any directory of that name.
So an old name could work after a third node had seen the new one (F133, found by a review of the code).

**Fix.** Every node keeps paths out of the parents before the rename is made ([the decision](../decisions/cordons-round-moved-directories.md)), whatever is mounted and in whichever namespace.
If a lookup crosses it all the same, and the node's own table has a mount beneath that very directory, the lookup gets `EINTR`, after which the kernel keeps the name (`fuse/mounted/submounts.rs`).

So does one that finds another file under that name ([F141](F141-a-new-directory-dropped-a-mount.md)).

After an exchange, a lookup of either name drops the directory that was there. So the one with mounts in the node's own table is moved first.

**What is left.** An exchange with mounts on both sides, or in another namespace. Only a detour by a false name could move both, and `getcwd` would show that. And a mount in another namespace goes if the cordon doesn't hold.
Beside a writer in the parent, one exchange in about 700 still loses a mount of the node's own namespace (`mount-vanishes-in-an-exchange-beside-a-writer`, a race). It was one in 14 before [F145](F145-cordons-beside-other-changes.md), and the rest wasn't traced.

**Tests.** `mount-beneath-a-renamed-directory`, `foreign-mount-beneath-a-renamed-directory`, `mount-beneath-exchanged-directories` and `old-name-outlasts-the-new-beside-a-mount`. `mounts-beneath-both-exchanged-directories` is expected to fail.

**Cost.** Each notice of a move reads the table of mounts.
