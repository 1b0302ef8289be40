# H148: `lchmod` gives `ESTALE` for a name that is being replaced (open)

**How it shows.** An independent tester of the clients found it. While one program kept replacing a file by `rename`, 4 in 100 of another's calls of `lchmod` failed, even on one node.

**Cause.** The GNU C library opens the name with `O_PATH`, and then changes that descriptor's path in `/proc`. The node hears of no such open, so the replaced file is deleted, and the kernel's second try doesn't follow the name again.
`inotify_add_watch` fails likewise, as another independent check found: the kernel checks a permission after the path's end, and makes no second try.

**Fix.** None was tried. A lead: keep the remains of a deleted regular file while the kernel has it, as `fuse/known.rs` does for directories.
But those would be the attributes of its last lookup, so `fstat` could give an old size in place of an error. Exact ones take keeping each replaced file open until the kernel forgets it, which serves only this node's renames.

**Test.** The trials `lchmod-beside-replacing` and `watch-beside-replacing` are expected to fail.
