# Lending the kernel directories' names

## The problem

A `stat` at depth 6 took 13 requests: a `GETATTR` and a `LOOKUP` for each name, and one for the file. Two are needed. Lent attributes gain nothing below the start of a path, since each `LOOKUP` takes their timeout away.
A timeout on a name has three faults. It starts when its caller runs, which may be at any time. No version voids a late answer. And every notification that ends it takes the parent's lock.

## The options

| | Verdict |
|---|---|
| Keep names under the notice of a move | On paper: a third node sees the change before this kernel has followed, and a path here then still goes by the old name |
| A long timeout, ended by `EXPIRE_ONLY` | On paper: the holder of the parent's lock can be waiting for the node that recalls the name |
| Let the lock go, and hold the parent's attributes until the timeout is over | The earlier prototype, which deadlocks |
| **A short timeout, for our own thread only, with the lock pinned until it has run out** | Chosen. `fuse/mounted/lent_names.rs` has the rule |

The prototype's gate is kept for one case: a loan that may have outlasted the lease, as when the node is paused as it answers.
A loan is made at the program's next request, since the answer to its own lookup would end it, and the program waits for it, so that `umount` never finds the mount busy afterwards.

## What went wrong

- **It deadlocked too,** in 2 of 13 runs of `eight_nodes_shuffle_a_few_directories`. A recall that came between the pin and our lookup made that lookup queue behind the node that waited for the pin. Such a loan is now given up.
  A first test for it, in which another node only kept locking the name, passed without the fix. The one that stayed forces the order.
- **With lent attributes it gained nothing:** 12.2 requests, and five times as slow as before. `open_by_handle_at` ends the timeout of its file's name, and both kinds of loan opened their directory that way. They now go by the lent names.
- **A rename may go by a kept name,** and so show the node only its second lookup. If another node has made that same rename, the kernel finds one file under both names and reports success. So lent names are remembered until their parent's lock is next seen.

## The numbers

The optimised `dev` build, on four cores of a crowded machine. Trust the counts.

| Requests | Before | Names alone | With lent attributes |
|---|---|---|---|
| `stat` at depth 6 | 13.0; 172 µs | 8.05; 122 µs | 2.01; 33 µs |
| `ls -lR` of 2,044 headers, for each | 39.1 | 28.4 | 11.2 |
| `tar -x` of them | 23.7 | 21.5 | 16.6 |
| `chown -R` | 5.6 | 5.6 | 4.5 |

`chown -R` goes by descriptors, so it has no path to save.

## What it costs

Renaming or removing a directory that is in steady use waits for up to 430 ms. That mount then lends no name for 40 times as long as the loan. Only root's mounts lend, only for callers in their PID namespace, and not a directory that they have themselves renamed.

**Untried:** since `open_by_handle_at` ends a name's timeout with no lock, it could end a loan at once. Loans could then be longer, and no change would wait.

## Tests

`posix::lent_names`. Three were seen to fail: without the pin, without the memory of lent names, and without giving a loan up. The gate for a paused node has only a unit test.
