# Tags in bulk

## The problem

`shoal search … | shoal tag set …` made 5,000 to 12,000 files a second, and the aim is 50,000 ([93](93-tagging-what-a-search-found.md)). Each file cost two requests from the kernel, which the mount's one
thread answers in turn. A file that lay apart from the others also cost the leader a lock and a leaf, so no number of nodes could get far past 11,000 a second.

## The options

| | Verdict |
|---|---|
| A new request for the locks of many inodes | Not built. Requests that are made together already leave in one write, and the leader's part is small once it reads nothing. A request for several inodes would also break the rule against deadlock |
| Lock wide ranges of cold inodes | Only within a group, and only from the first wanted file to the last. Two nodes that retag all over would take a wider range from each other, with a commit each time |
| Pass inode numbers from the search | The library takes them. Through a mount, a number says nothing of who may reach the file, and the pipe carries paths |
| Have the kernel open each directory, and pass only names | Three more requests for a directory, which among scattered files is no saving |
| **Pass paths by `ioctl`; the node follows them, checks permissions, and hands back all that isn't plain** | Chosen |

An operation can now say which keys come after its own (`transact_among`). If it lacks a lock it wishes for them all, and if it lacks an item it reads just those keys, each leaf once.
128 such clusters are under way at a time (`node/fs/bulk.rs`). There is no new message, and the leader is unchanged.

93 turned this down because it writes without the kernel's checks. The rule that answers that: **the mount only ever says yes.** Whatever it can't show to be allowed goes back to `shoal tag`, which makes the usual calls.
So links, directories, covered names, read-only mounts and security labels need no second set of rules, and every error is still the kernel's ([security.md](../docs/security.md#tags-in-bulk)).
A file whose attributes the kernel has cached goes back too, or it would show the old `ctime`.

## Measured

Not yet on a quiet machine. `bench/rare.py` takes the figures.

## What failed

- **A thread for each batch**, from the pool for blocking work. Four of them fought over the node's mutex and doubled its processor time. They also inherited real-time priority, which no user's batch should have.
- **Looking for idle locks** compared each with every waiting operation's pins. With 128 operations that was a tenth of the node's time.

## Planted bugs

In a copy, one at a time. All nine were caught.

| The bug | Caught by |
|---|---|
| What is read for a cluster replaces a commit that overtook it; it is believed beyond the lock; runs that touch only its later keys are left out | `sim/bulk.rs`, `nodes_that_retag_the_same_files…` |
| No check of a directory; none of the file; a covered name is entered; so is a read-only bind mount of the same directory; a read-only mount is written | `e2e/tag.rs`, `a_large_batch_changes_only_what…` |
| A file that the kernel has cached is changed behind it | `a_large_batch_takes_few_calls…` |

No test has a security label, or swaps the descriptor during the call.
