# W13: in a directory that another node had moved, `rm ../file` deleted the wrong file

**How it showed.** `..` led to the old parent, and `getcwd` gave the old path, until something looked up the new name.

**Cause.** The kernel moves a directory's name only when a lookup finds it elsewhere, and no notification does that.

**Fix.** The mount makes that lookup itself (`fuse/mounted/moves.rs`).

- The kernel asks for a directory's attributes before it follows `..`. If it has the directory in the wrong place, the mount puts that right before it answers, or answers `ESTALE`.
- `getcwd` makes no request. So renaming a directory sends every node a notice, as `chown` does, and waits until their kernels have followed.

At first every failure to follow was `ESTALE`, and `posix::shuffle` got that for calls that had the very locks that we needed. Now a call whose own paths are seen to have no `..` goes on.

Two nodes that rename at once each hold the kernel's locks that the other's notice needs. So a mount whose own rename is waiting answers a notice after a tenth of a second, and follows afterwards.

**What is left.** Such a call can still reach a former parent through a symbolic link, while a notice is being followed late. `getcwd` can lag for that moment, on a node without a lease, and after a rename by the library, which sends the notice and doesn't wait. It gives the old path of a directory that was removed elsewhere.

**Tests.** The trial `old-parent`, and `posix::moves`.

**Cost.** Renaming a directory that other nodes may have seen takes a round trip to each, and waits out the lease of one that is silent. Protocol 10 has the notice `Moved`.

An independent check ran moves under a bind mount and above a mount, and exchanges under readers, and all were right. `getcwd` in a directory that was removed elsewhere is now wrong at once, where the cache's revocation
used to give `ENOENT`. The trial `removed-working-directory` is expected to fail. A notice for each `rmdir` would mend it, and hasn't been tried.
