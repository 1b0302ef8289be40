# Tags in bulk

## The problem

`shoal search … | shoal tag set …` made 5,000 to 12,000 files a second, and the aim is 50,000 ([93](093-tagging-what-a-search-found.md)). Each file cost two requests from the kernel, which the mount's one
thread answers in turn. A file that lay apart from the others also cost the leader a lock and a leaf, which bounds the rate of all nodes together.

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
So links, directories, covered names, read-only mounts and security labels need no second set of rules, and every error is still the kernel's ([security.md](../../docs/internals/security.md#tags-in-bulk)).
A file whose attributes the kernel has cached goes back too, or it would show the old `ctime`.

## Measured

One run each, on a fill of 8 to 10 million files, without link-time optimisation. The machine had one to five runnable threads for each core, so the rates are low and the times rough.
`bench/rare.py` takes the figures at full size.

`shoal search | shoal tag set` on one mount, with the search and the sync. The runs before had 15,000 to 40,000 files, and those after 35,000 to 300,000:

| The files | Files a second: before, after | µs for a file in the node | In the servers |
|---|---|---|---|
| Whole directories | 11,900, 71,200 | 95, 20 | 40, 8 |
| One in 45 of all | 5,100, 28,600 | 270, 59 | 115, 16 |
| One in 225 of all | 5,800, 11,900 | 237, 106 | 172, 22 |

**The aim is met only for whole directories.** A file that lies alone needs a lock and a leaf of its own, and most of another leaf for its name. The node's one thread for messages spends 30 to 40 µs on that,
so one node won't pass 30,000 of those a second.

`shoal bench retag`, six library nodes, files picked at random from the whole fill:

| | Files a second | µs for a file: all processes | The leader alone |
|---|---|---|---|
| Thousands of numbers in a call | 69,600 | 125 | 12 |
| Thousands of paths | 27,100 | 304 | 27 |
| One path at a time, from 16 threads a node | 15,800 | 366 | 90 |

At those costs 200,000 a second takes 25 cores by number and 60 by path. That hasn't been run, nor has a volume of 100 million files, where merging costs more.

## What failed

- **Threads from the pool for blocking work** inherit real-time priority, which no user's batch should have. Each batch now starts a plain thread.
- **Four batches at a time** fought over the node's mutex. With one, two and four, a file of whole directories cost the node 16, 20 and 27 µs, and one in 45 went at 23,000, 29,000 and 30,000 a second. `shoal tag` sends two.
- **Looking for idle locks** compared each with every waiting operation's pins. With 128 operations that was a tenth of the node's time.

## An independent check

- **Leaving out covered names, as a search does, wasn't enough.** They are found by their paths. With a directory above a read-only mount being renamed to and fro, files on that mount got tagged.
  Reading the table twice would only narrow the race. So a mount with any other on it now gets the usual calls, as does a caller in another user namespace, who could move mounts.
- **A batch's thread could outlive its conversation,** and so the limit on those. It now counts by itself, and a batch's paths are bounded, as well as its bytes.
- A name of 200 KB could reach the leader as the end of a wish.

## Planted bugs

In a copy, one at a time. All nine were caught.

| The bug | Caught by |
|---|---|
| What is read for a cluster replaces a commit that overtook it; it is believed beyond the lock; runs that touch only its later keys are left out | `sim/bulk.rs`, `nodes_that_retag_the_same_files…` |
| No check of a directory; none of the file; a covered name is entered; so is a read-only bind mount of the same directory; a read-only mount is written | `e2e/tag.rs`, `a_large_batch_changes_only_what…` |
| A file that the kernel has cached is changed behind it | `a_large_batch_takes_few_calls…` |

No test has a security label, or swaps the descriptor during the call.
