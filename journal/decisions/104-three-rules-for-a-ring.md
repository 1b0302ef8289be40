# Three rules for a ring

## The problem

A FUSE file system that does nothing makes 396,000 to 458,000 files a second on our machine, so no real mount reaches the peak. A prototype of a preloaded library ran the main job at four times
the mount's rate, by leaving calls in shared memory and not waiting. It also listed twelve traps, and had ways out of four.

Not waiting is the whole difficulty. The program has been told that its call succeeded, so the node may never afterwards find that it lacks a lock, a name, space or the right.

## The options

1. **Drain asynchronously,** as the prototype did: the ring's calls are ordinary operations that may wait, and every request waits for them first. Each wait is then a place to deadlock, and each
   failure is a lie already told. The prototype needed a flag to let them pass recalls, took some creates out of the ring's order, and only logged its errors.
2. **One round trip for each file,** with no leases. It was 57% as fast in the prototype.
3. **Lend only what is at hand, and drain under the node's mutex with no waiting at all.** Only this was built here.

## The rules

1. **Whenever the node does anything else, the rings are shut and empty.** Shutting is one atomic `or` on the word that a program must compare-and-swap in order to publish.
2. **Only what is at hand is lent:** held locks, items in memory, granted space and inode numbers. A lease comes with a file that the mount has just made, and never asks the leader for anything.
3. **A lease ends before anything that it rests on changes.** A file's ends when anybody else touches it, and at the next commit.

The library has one more: **it looks at a call before the C library does, and either answers or stands aside.**

| Trap | Why it can't happen | Test, in `e2e/posix/preload.py` or `sim/rings.rs` |
|---|---|---|
| A process dies between calls | Each call is published by itself | `every_call_counts…` |
| Taking a lease from a stopped process | Rule 1 waits for nobody. The process's swap fails, and it checks again | `a_program_that_was_stopped…`, `each_name_has_one_maker…` |
| Two nodes' recalls deadlock | By rule 2 a ring never waits for a lock | `each_name_has_one_maker…` |
| The kernel's caches | By rule 3 no kernel knows of a leased file. A leased directory's attributes and missing names get no timeout | `the_kernel_keeps_nothing…` |
| `fork`, `dup`, `exec`, other calls | The placeholder is made real first. A call that we miss fails | `a_descriptor_becomes_real…`, `preload.c` |
| Streams | Four entries of the C library's table are hooked | `preload.c` |
| A paused node is fenced; a node dies | The ring carries its deadline, and a word that the kernel clears at its death | `nothing_is_taken…`, `a_node_that_is_fenced…` |
| Permissions | The kernel judges the file that the lease comes with, and the node judges again. Rule 3 does the rest | `permissions_and_limits…` |
| A hostile ring | The node copies, and runs the same judge as the library on its own records | `a_hostile_ring…`, in both |
| `ENOSPC`, pacing | Rule 2. A paced node gives no credit | `a_full_volume…`, `seeds_with_rings…` |
| P1 across rings | All rings are shut before any is read, so a commit is a consistent cut | `what_survives_a_crash…` |
| Times, `fstat`, signals | The call's own time, and a lent inode number. Signals are blocked under the library's lock | `random_calls…`, `preload.c` |

Rule 1 makes credit simple. Nothing is set aside: whoever else spends has shut the rings, and their credit is worked out again from what is left. It also means that an operation
can run first, and end the leases that it turned out to touch afterwards. So no operation had to learn about leases: there is one call in the transaction's code.

## Three smaller choices

- **A real descriptor without root.** The design had the node open the file by handle and pass it, which a user's own mount can't do. Instead the program opens `TICKET/x` with `O_CREAT`. The node answers the ticket with a
  directory that doesn't exist, and the create with the old file. The kernel checks no permissions on a file that it takes to be new. The name is tried first, so that `/proc` usually shows it.
- **No patching of code.** DAOS rewrites the C library's entry points to catch streams. Streams call the kernel through an exported table, so we change four pointers there, after checking them.
- **No hidden descriptor.** Programs close descriptors that they don't know of. So the node watches the program by a `pidfd`, and the program watches the node by a robust futex.

## What we got wrong

- We first had any write to a leased directory end its lease. `rsync` then made no call through the ring at all: the file that earned each lease was renamed through the mount, which ended it.
  Now a change of names only marks them as taken.
- A thread that waited for a paused node held the library's lock, and a test hung because any path in `/proc` needed that lock. Now only paths to descriptors do, and no call on another file system.

## Planted bugs

Each was switched on alone, in a copy that was never committed. Two were missed at first, and got the scenarios that are marked new.

| The bug | What fails, in `sim/rings.rs` |
|---|---|
| A sync doesn't drain the rings; a search doesn't | `a_call_that_nobody_has_read…` |
| A recall ends no lease; emptying the cache of items ends none | `seeds_with_rings…` |
| An operation ends no lease, and marks no name as taken | `a_program_that_was_stopped…`, `seeds_with_rings…` |
| The gate opens with the value that it had before | `a_program_that_was_stopped…` |
| The program ignores the node's deadline | `a_node_that_is_fenced_with_a_call…` |
| A fence ends no lease | **New:** `a_node_that_is_fenced_with_nothing…` |
| The node doesn't check a new name against the lease | **New:** `each_call_that_a_lease_does_not_allow…` |

A minute of `shoal bench faults --via preload` on four nodes was clean: 46 faults, of which 16 killed a program and 8 paused one. No longer run has been made.

## What it costs

We didn't time this. A mount with no rings pays a counter and a few tests of an empty list for each operation, and has no more threads. With rings, each of its operations shuts and opens those that have leases.
If a call that was allowed can't be applied after all, that is our bug, and the node ends as one that has lost changes does.
[What a program can still tell](../../docs/fast-ingest.md#how-a-program-can-tell) is in the guide. The worst is that a raw system call on a placeholder fails.
