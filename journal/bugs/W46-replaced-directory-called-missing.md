# W46: after a fix of H41, a directory that was being replaced seemed to be missing

**How it showed.** An independent tester of that fix found it. While another node kept replacing a directory by `rename`, `setxattr` on its path gave `ENOENT` and `removexattr` gave `ENODATA`, though both directory and attribute were always there. Callers take `ENODATA` to mean that the attribute is gone.

**Cause.** [The fix](H41-second-try-lost.md) gave those errors in place of `ESTALE` for a directory that is gone, so the kernel didn't try again and find the new one. Even on a second try they are wrong if the name was never free.

**Fix.** That part of the fix is undone (`fuse/mounted/attrs.rs`). Answering a second try with success would suit a plain `setxattr`. But `removexattr`, `XATTR_CREATE` and `XATTR_REPLACE` depend on the attributes that the directory had, and those went with it.

**Test.** The trial `tag-a-replaced-directory`, seen to fail for 12 calls of 7,359.

**Cost.** That half of H41 is open again: such a call gives `ESTALE`, having changed nothing, if it loses the race twice running.
