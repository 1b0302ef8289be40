# No READDIRPLUS

## The problem

`ls -l`, `du` and `grep -r` list a directory and then look up each name, a request for each. `READDIRPLUS` puts the attributes in the listing, and most FUSE file systems use it.

## What we built

"Try READDIRPLUS, for the files whose locks are at hand". Each entry was a real lookup under its lock, with the usual promise, so nothing from a view entered the kernel. An entry whose lock wasn't at hand got no attributes,
so a listing recalled nothing. Requests for a tree of 5,262 names:

| | Without | With |
|---|---|---|
| `ls -lR`, the first time | 17,082 | 14,647 |
| `ls -lR` again | 16,963 | 12,004 |
| `grep -r` | 31,039 | 26,676 |
| `git status` | 6,781 | 6,775 |

That is less than we expected. `ls -l` asks for two extended attributes of each file, and `git` looks at files before it lists them.

## Why it is gone

Our promises rest on the kernel starting a timeout soon after we answer. For a lookup it does: nothing between the answer and the cache can wait for anybody. Reading `fs/fuse/readdir.c` showed that for a listing
two things can. The kernel copies each name to the caller *before* it enters that name in its cache, and the copy can fault. And it waits for any lookup of the same name that is under way, which may be waiting for a paused node.
The entries after that point get their whole timeout from whenever the wait ends. By then we have let the promise run out, and the lock go.

We then made it happen. Node B lists into a buffer that is a page of a paused mount. Node A deletes the file, and syncs. The paused mount goes on, and B's listing returns.
**The deleted file existed on B in three runs of three,** and in none of three without `READDIRPLUS`. Our first try didn't show it, since the kernel happened to evict that inode meanwhile, and then distrusts the attributes.

| Way out | |
|---|---|
| No timeout on such entries | Then each is looked up anyway |
| Keep the lock until the kernel has taken the answer in | Any user's program could hold it for ever, and a paused node keeps nothing |
| Revoke again afterwards | The caller has returned by then |
| **Leave it out** | |

Deadlines in the protocol, instead of timeouts, would end this. The test `a_listing_that_is_slow_to_be_taken_in_brings_no_deleted_file_back` stays, for whoever tries again.

## Three more that we left out

- **Asynchronous reads.** We had hoped to allow them for descriptors that can't write. But `FUSE_ASYNC_DIO` is one switch for the whole connection, and `fuse_direct_IO` applies it to writes too. A write's caller would no longer be in its call,
  nor hold the inode's lock, and [68](068-a-size-that-is-out-of-date.md) needs both. So reads at a depth of 16 are still made one by one. They are fast only from the [cache](100-a-cache-of-data.md).
- **Missing names in the kernel.** It would need a promise for each name that isn't there, and a revocation for each file that is made other than through that kernel, as under `shoal run`. The jobs that look for many missing names, compiling and `import`,
  are within three times of a local disk in most runs already. It would spare the main job nothing: `O_EXCL` always looks the name up again.
- **Longer timeouts for names and ACLs.** The kernel forgets an inode's ACLs whenever it asks for its attributes, so they can't outlast those. And a timeout is how long a recall waits when a name can't be revoked, so it would lengthen stalls to speed up only what is repeated within a few seconds.
