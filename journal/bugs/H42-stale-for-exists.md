# H42: an unseen caller's `mkdir` gives `ESTALE` for `EEXIST` (open for symbolic links)

**How it shows.** An independent tester of the clients found it. A caller outside the mount's PID namespace looks at a file, and another node renames it. `mkdir` or `symlink` of the new name then fails with `ESTALE`, where `EEXIST` is due.

**Cause.** [The fix of W3](W03-one-rename-wins.md) refuses the first lookup of the new name while the old one's directory stays locked, since its caller may be a `rename` that has found the file under both.
The kernel makes a `rename` again after that, but not these calls, which hold that lock themselves. Their requests are the same up to that point.

**Fix.** For a regular file that lookup now gives a stand-in, in place of the error (`fuse/mounted/unseen.rs`). A `rename` then finds two files, and asks the node. A `mkdir` finds the name taken.
Any other caller asks about the stand-in next, is told that it is stale, and starts again as before. A symbolic link or a directory still gets the error, since a path may go on through it.

**Test.** The trial `unseen-mkdir-after-a-rename`. `unseen-mkdir-after-a-links-rename` is expected to fail.
