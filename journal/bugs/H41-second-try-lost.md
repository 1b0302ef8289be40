# H41: `ESTALE` for a name that another node kept replacing (open for a directory's attributes)

An independent tester of the clients found both cases. The kernel makes a stale call on a path again, but only once.

**`open`, if the other node also changed the file's mode.** 12 of 3,495 failed. The mount holds open what a second try finds (`fuse/retries.rs`), but did so only after one of the three errors that become `ESTALE`.
A file that went while the mount was showing the kernel its new mode gave another. Now every one counts.

**`setxattr` and `removexattr` on a directory** that was being removed and made again. Nothing can hold a directory, so the second try could lose too.
That is still so. A fix gave `ENOENT` for that try, and `ENODATA` for removing an attribute of a directory that is gone. It caused [W46](W46-replaced-directory-called-missing.md), which is worse, and was undone.

**Tests.** The trial `open-beside-replacing-and-chmod`, seen to fail. `tag-a-directory-that-comes-and-goes` is expected to fail.

**Cost.** None.
