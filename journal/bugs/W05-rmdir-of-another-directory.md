# W5: after a racing `rmdir`, a full directory listed as empty

**How it showed.** One node called `rmdir` while another exchanged that name with an empty directory's. The empty one was removed, and on the first node the full one then listed nothing.

**Cause.** On success the kernel marks as dead the directory that it had looked up, and we had removed whichever had the name.

**Fix.** The mount remembers each thread's last lookups (`fuse/sightings.rs`), and gives `rmdir` and `rename` the directory that the kernel would mark. If the name leads elsewhere and
that directory still exists, nothing changes. The answer is `ESTALE`, on which the kernel makes the call again.

**Tests.** The trial `rmdir-spares-the-other-directory`, and `posix::races`.

The kernel tries again only once. So on that try it gets a [stand-in](W03-one-rename-wins.md), which it may mark as it likes.

**Cost.** A caller that can't be seen or traced gets no stand-in, and so `ESTALE` if it loses this race twice running, as posix.md says of directories that several nodes move at once.

An independent check ran the trial's program for 348 rounds on a node that couldn't see its callers, beside another program, and no directory was harmed.
