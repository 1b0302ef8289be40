# W13: in a directory that another node had moved, `rm ../file` deleted the wrong file

**How it showed.** `..` led to the old parent, and `getcwd` gave the old path, until something looked up the new name.

**Cause.** The kernel moves a directory's name only when a lookup finds it elsewhere, and no notification does that.

**Fix.** The mount makes that lookup itself (`fuse/mounted/moves.rs`).

- The kernel asks for a directory's attributes before it follows `..`. If it has the directory in the wrong place, the mount puts that right before it answers, or answers `ESTALE`.
- `getcwd` makes no request. So renaming a directory sends every node a notice, as `chown` does, and waits until their kernels have followed.
- So does removing or replacing one. The mount then looks up its old name, which the kernel drops before it takes any lock, so two nodes that remove at once don't wait for each other.
- After a new connection, when notices may have been lost, the mount goes through all the directories that its kernel has.

At first every failure to follow was `ESTALE`, and `posix::shuffle` got that for calls that had the very locks that we needed. Now a call whose own paths are seen to have no `..` goes on.

Two nodes that rename at once each hold the kernel's locks that the other's notice needs. So a mount whose own rename is waiting answers a notice after a tenth of a second, and follows afterwards.

**What is left.** Such a call can still reach a former parent through a symbolic link, while a notice is being followed late. `getcwd` can lag for that moment, on a node without a lease, and after a rename by the library, which sends the notice and doesn't wait.

**Tests.** The trials `old-parent` and `removed-working-directory`, and `posix::moves`, which covers a user's mount too.

**Cost.** Renaming or removing a directory that other nodes may have seen takes a round trip to each, and waits out the lease of one that is silent. Protocol 10 has the notice `Moved`.

An independent check ran moves under a bind mount and above a mount, and exchanges under readers, and all were right. It found that `getcwd` gave the old path of a directory that was removed elsewhere, where the cache's revocation
used to give `ENOENT`: hence the notice of a removal.

Nodes that exchange the same two directories showed one more fault. The kernel makes its own rename only when it has the answer, and our lookup for a notice could find the old name just before. So after a rename of our own, a directory
counts as in place only by a lookup that comes after its parent's lock was free.

An independent check of removals ran `rm -r` on 105 directories that three other nodes had seen, and stopped or killed one of those meanwhile. It waited for one lease, not one for each directory, and took about as long as before.
