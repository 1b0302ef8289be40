# F112: a mount vanished when another node renamed a directory above it

**Found by** an independent test of the mount.

**How it showed.** A tmpfs was mounted beneath a directory that a program polled. Another node renamed that directory, and the tmpfs was gone.

**Cause.** The kernel asked about the old name, and was told that it had gone. It then unmounts all that is beneath.

**Fix.** The rename can't return before this node has followed it. So a lookup that is under way when its notice comes is told that the directory is still there, and later ones wait at the parent's gate (`fuse/mounted/submounts.rs`).
That is done only for a name on the way to a mount, and only while the lease lasts in which the notice came.

**What is left.** The node reads only its own table of mounts. An exchange needs a lookup of each old name. And once the rename may have returned, the old name would be a wrong answer.

**Tests.** `mount-beneath-a-renamed-directory`. `foreign-mount-beneath-a-renamed-directory` is expected to fail.

**Cost.** Each notice of a move reads the table of mounts. While such a rename hasn't returned, a path through the old name can work here after a third node has seen the new one, as `getcwd` can in [W25](../bug-W25-getcwd-out-of-step.md).
