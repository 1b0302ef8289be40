# F111: two nodes won one rename, on mounts that had been moved

**Found by** a review of the code.

**How it showed.** Callers outside their nodes' process namespaces both succeeded in renaming one job's file.

**Cause.** The mount looked for a directory's lock only by the place where it was made. When that failed it forgot what such callers had been told, and another caller took the one error.

**Fix.** It borrows a way in, or opens its side door (`fuse/own_lookup.rs`).

A mount that root didn't make may still find no way. A trial then showed the bug every time, with a renamer that was starved for 0.1 s between its two lookups.
Such a mount now keeps its doubt for a quarter of a second, and until older requests are over, and refuses every lookup that comes meanwhile. It then forgets only that one name.

**What is left.** A renamer that is starved for longer. Keeping the doubt for good would fail each `stat` of a renamed file that is open. Invalidating a name needs no path, but from memory the newest kernels take the parent's lock for that only if they have the name, so we didn't build on it.

**Tests.** `rename-wins-twice-on-a-moved-mount` and `starved-rename-wins-twice-on-a-detached-mount`. `long-starved-rename-wins-twice-on-a-detached-mount` is expected to fail.

**Cost.** A search of `/proc`, or a commit, for each such look. With no way in, the first lookup of a file that another node has renamed takes a quarter of a second.
