# H42: an unseen caller's `mkdir` gives `ESTALE` for `EEXIST` (open)

**How it shows.** An independent tester of the clients found it. A caller outside the mount's PID namespace looks at a file, and another node renames it. `mkdir` or `symlink` of the new name then fails with `ESTALE`, where `EEXIST` is due.

**Cause.** [The fix of W3](bug-W03-one-rename-wins.md) refuses the first lookup of the new name while the old one's directory stays locked, since its caller may be a `rename` that has found the file under both.
The kernel makes a `rename` again after that, but not these calls, which hold that lock themselves. Their requests are the same up to that point.

**Fix.** None was tried. A lead: see the directory's lock when the old name's lock is recalled, before any call comes.

**Test.** The trial `unseen-mkdir-after-a-rename` is expected to fail.
