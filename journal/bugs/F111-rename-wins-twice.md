# F111: two nodes won one rename, on mounts that had been moved

**Found by** a review of the code.

**How it showed.** Callers outside their nodes' process namespaces both succeeded in renaming one job's file.

**Cause.** The mount looked for a directory's lock only by the place where it was made. When that failed it forgot what such callers had been told, and another caller took the one error.

**Fix.** It borrows a way in, or opens its side door (`fuse/own_lookup.rs`).

**Test.** The trial `rename-wins-twice-on-a-moved-mount`.

**Cost.** A search of `/proc`, or a commit, for each such look. A moved mount that root didn't make may still find no way.
