# G16: `cachestat` and advice on a descriptor miss a mapping's pages (Linux's own)

**Found by** an independent test of tools that inspect mappings.

**How it shows.** With 8 MiB mapped and resident, `cachestat` counts no page, `POSIX_FADV_DONTNEED` drops none, and `readahead` brings none in. No data is wrong.

**Cause.** A mapping's pages belong to the file's twin on the hidden mount. All three calls take the `f_mapping` of the descriptor, which is the visible inode's.

| Call | In Linux's source | Can a daemon hear it? |
|---|---|---|
| `cachestat` | `mm/filemap.c` counts `f_mapping`, with no hook for the file system | No |
| `POSIX_FADV_DONTNEED` | `vfs_fadvise` calls `generic_fadvise`, since `fuse_file_operations` has no `.fadvise`. That drops clean pages without a request | No |
| `readahead` | It is `POSIX_FADV_WILLNEED` by the same path | Only as a `READ` of visible pages, the same request that `sendfile` sends |

A patch of September 2026, "fuse: Forward vfs_fadvise to backing_file in passthrough mode", would mend the last two. Linux 7.3 doesn't behave as if it had that.

**Options, from reading.** The node could fill the twin whenever the visible file's pages are read. Every `sendfile` would then keep two copies, and on a file that is open with `O_RDWR` the two caches displace each other. It could look at the caller's system call to tell them apart, which is a new way of watching callers, for a hint.
To map the visible inode again would bring back the losses for which [the hidden mount](../decisions/pages-on-a-hidden-mount.md) was made.

**Outcome.** The manual says which pages these calls act on, and names `mincore` and `madvise`, which go by the mapping and so reach the twin.

**Tests.** `mapped-files-as-tools-see-them` expected a local file's answers. It now checks what the manual says.
