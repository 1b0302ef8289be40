# S16: a user grew root's node without bound, by listings and by its table of mounts

**How it showed.** 24 descriptors of one large directory held over a gigabyte. One search from a namespace with 1,024 very deep mounts took hundreds of megabytes.

**Cause.** Each open directory could remember four rounds of 65,536 names, however many were open. A caller's `mountinfo` was read whole, and then copied.

**Fix.** `fuse/budget.rs` counts memory for each user, and each remembered name or mount carries its own charge. From 128 MiB on a user's listings keep only 2,048 recent names each, and at 512 MiB its `readdir` gives `ENOMEM`.
A table of mounts is read a line at a time, and refused once that user's tables hold 64 MiB.

**Tests.** The trials `open-listings` and `long-mount-table`.

**Cost.** For a user beyond 128 MiB, a `seekdir` back among names that have changed is refused sooner. A caller with a table beyond its budget can't search or tag in bulk, and gets no lease on a ring.

An independent check read the fix. It found that somebody with a range of user ids had as many budgets, which is [mended too](S17-all-the-opens.md).
