# Reading credentials late, and lending attributes

**The problem.** By mount, a new file with three tags took 16 requests, 6 of them `GETATTR`s that only checked permissions. Each change also read its caller's status in `/proc`.

Loans of committed inodes were [later withdrawn](../bugs/W630-timeouts-that-stand-still.md).

## Credentials

An `Actor` now reads them on first use, and each check first tries what needs none: the owner's own bits, or a kernel that surely checked the present permissions. A prototype failed the transaction and ran it again with credentials. Reading them in place needs no second path at each call, at the price of a rare read of `/proc` under the node's mutex.
Whether a thread is the warden's, and whose budget it draws on, are remembered for 20 ms. The trial `plain-changes-read-no-credentials` holds this.

A look at the caller remains for an append whose kernel is behind, `ftruncate` to a size that the kernel may have, `copy_file_range` and `fallocate` by a caller with capabilities, and an `open` for writing on a user's mount.

## Attributes

A timeout starts when the thread that asked next runs ([W7](../bugs/W07-no-timeouts.md)). If node, warden and sentinel have all stopped by then, nobody can void it.

| Option | Outcome |
|---|---|
| Lend to any caller, and list the loans for the warden | The prototype. It leaves that gap |
| Send the answer and its invalidation in one `io_submit`, which no signal splits | Only reasoned. It ties loans to the loop that reads requests |
| **Lend a program only an inode that was never committed** | Chosen. No other node can change it, and a commit first voids the answers that may be on their way |
| **Lend a directory to a real-time thread of our own** | Chosen. A stop signal lets that thread take its answer in first. A timer's signal voids an answer that is sent late (`fuse/deadline.rs`) |

Loans run out before the lease, so the warden needs no list. Two cases are left, by reading. Our own thread, at priority 99, might get no processor for a quarter of a lease just as its node stops. And the kernel's clock stands still on a suspended machine, so a loan can last until the node next runs.

Two lookups with no `GETATTR` between them used to prove a `rename`. Where that matters and a directory may have been lent, the lookup now gets `ESTALE`, lending pauses, and the kernel's second try decides.
A path that has passed a lent directory is unknown to `gates`, so the first rename of a directory in ten seconds is less well guarded against W142.

We broke five rules in turn. `e2e/posix/loans.py` noticed four: a timeout beyond the lease, no invalidation at a release, none at a commit, and trusting two lookups. It didn't notice lending what a ring has. The timer has a unit test.

## What each gains

| Requests for a file, in one process | Before | With loans |
|---|---|---|
| Create, write, three tags | 16 | 11 |
| `stat` at depth 6 | 13 | 12 |
| `ls -l` | 9 | 6 |
| Reading 4 KiB | 9 | 8 |
| `tar -x` | 15.4 | 13.4 |

A lookup takes the timeout of its directory's attributes away, so deep paths gain only with cached names. At first a write ended the loan, which cost a create one more request.

The main job, on 8 nodes and 4 crowded cores, alternately: 3,490, 3,084 and 3,876 files a second before, and 4,228, 4,897 and 3,628 with late credentials alone.
On 240 nodes and 32 idle cores, both changes together made 15,425, 17,443 and 18,002, against 16,081, 16,498 and 17,183. That is hardly a gain, for this reason:

**We had guessed that a writer's own directory isn't busy. In the main job all of them are,** and a busy directory can't be lent. Both builds also asked the leader for [its stamps](adding-up-stamps.md) at each check of permissions.
With no shared directories, 8 nodes then made 2,802 and 2,979 files a second, with 757 requests for locks in 1,000 files. A build that looked at the caller instead made 6,513 and 7,823, with 18.
The next step is to keep a directory with one writer from becoming busy.
