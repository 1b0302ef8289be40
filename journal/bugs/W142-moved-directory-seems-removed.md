# W142: after a directory was renamed, `getcwd` in it gave `ENOENT` for good (mended, but for a moment that is the kernel's own)

**How it showed.** An independent tester of the clients found it. One program looked at a path again and again, and another renamed a directory on that path. After one rename in four, a third that was in the directory got `ENOENT` from `getcwd`,
until something looked the new name up. It took only one node. Another node's `RENAME_EXCHANGE` did it with no program looking.

**Cause.** The kernel asks about a name that it has without taking a lock. If the answer is no, that caller drops the name when it next runs. The kernel may have moved the directory by then, and so loses its new name.
For an exchange, the mount's own two lookups did that to each other.

**Fix.** The mount notes each answer that may have that effect (`fuse/droppers.rs`), waits until its caller has run, and looks the directory's present name up (`fuse/mounted/droppers.rs`). A notice of a move is answered after that, or after 200 ms.

Such a request can reach us long after the move, and looks like any other lookup. So the mount remembers the names that directories have left, and suspects each thread whose previous request came before the move was seen to be over.
For callers outside its PID namespace it can't wait, so it looks again and again, ever less often, for as long as the kernel has the directory.

**The moment.** Between the drop and our lookup, `getcwd` still gives `ENOENT`. With two programs looking as fast as they could, that followed one rename in six on their own node, and none of a hundred on another.
No answer avoids the drop. The kernel keeps the name only after `EINTR` or `ENOMEM`, which fail the caller, or if it is told that the directory is still there, which is false. And a caller can be held up before it has even sent its request.

**The node's own renames.** Every path asks for the parent's permissions before it asks about the name. So those answers now wait, from before the rename until its caller has run, and whoever had passed already is answered first (`fuse/gates.rs`).
A waiter can hold a lock that the rename needs, so that ends after a second. It can't be done for callers outside the PID namespace, of whom we can't tell when they have run.

It doesn't serve for another node's rename. This node hears of that only once it is made, and a lookup that is then on its way must be told that the name has gone.

**Lost for good.** At first the looks ended after three seconds, and a caller that was starved for longer lost the name for good. So, by reading, did one that was starved while 16 directories left that name, or 4,096 were moved.
Both kinds of directory are now looked up after 3 s, and then after twice as long each time. A name is thus lost for about as long at most as its caller was starved. Nothing tells a daemon that a name was dropped, so it can do no better than to look.
`moves::a_name_comes_back_however_late_an_unseen_caller_drops_it` holds the first kind. The name still stays lost where a user's mount has no path to the directory, since only a lookup gives it back.

**Tests.** The trials `working-directory-beside-a-poller`, `unseen-working-directory-beside-a-poller` and `working-directory-gone-for-a-moment`, all seen to fail.

**Cost.** The first lookup of a moved directory's old name by another thread is followed by a lookup of the mount's own, in the background, which keeps the mount busy for a moment.
Paths through a directory wait while one of its subdirectories is renamed on that node.

## Is it the platform's?

**On a minimal daemon,** which caches nothing and sends no notice, with the new name looked up after each rename:

| Renames in which `getcwd` gave `ENOENT` | A program polls the old name | None does |
|---|---|---|
| One mount, which makes the rename itself | 423 of 1,276 | 0 of 1,313 |
| The rename is made on a second mount | 1,050 of 1,235 | 0 of 1,269 |

So the kernel does it on a single mount, with no cluster and only true answers.

**The claim, to be refuted.** Once a caller holds the kernel's entry for the old name, and the directory has moved, no answer to its lookup is harmless.
1. "No such name", another inode, or nearly any error makes `fuse_dentry_revalidate` give 0. The caller then unhashes that entry, wherever it has moved since, and `getcwd` gives `ENOENT` until the next lookup of the new name.
2. `EINTR` and `ENOMEM` keep the entry, but fail a `stat` that must not fail.
3. "Still there" keeps it, but leads the caller into a directory by a name that another node, or this one, has already seen go. It could then make files there.

So a fix must keep every caller on every node from holding that entry while the rename is made. A caller takes it before it sends any request about it, and can then be starved for any time. One outside the PID namespace can't even be told from the others.
Closing each node's gates before the rename would narrow it for the rest. That costs each rename of a directory another round trip to all who hold its name, and would still give up after a second.

What is left is an error where none is due, and never a wrong path.

**An independent check found no whole fix, by reading.** It noted that the evidence covers only names with no timeout. With a long timeout for directories a `stat` wouldn't revalidate the old name, though a `mkdir` of it would.

## Timeouts, tried

On the minimal daemon, with the rename made on a second mount:

| Timeout of directories' names | The old name is polled by | Renames in which `getcwd` gave `ENOENT` |
|---|---|---|
| None | `stat` | 671 of 734 |
| An hour | `stat` | 0 of 740 |
| An hour | `mkdir` | 543 of 644 |
| An hour | `open` with `O_EXCL` | 523 of 620 |
| 25 ms | `stat` | 3 of 65 |

So a timeout makes it rarer, and doesn't end it. `LOOKUP_EXCL` always asks, with the parent locked, so the daemon can't move the name first. And each time that a timeout runs out, the old race is back.
One that never runs out would have a paused node lead paths into a directory by a name that it has lost.

## Every node's gates, built

We built the other narrowing: all nodes keep paths out before the rename is made ([the decision](../decisions/cordons-round-moved-directories.md)). `working-directory-gone-during-a-remote-rename` now passes.
Another node's exchange still drops a name for a moment, with no program looking: the kernel has both names, and a lookup of either drops the directory that was there. Only a detour by a false name could avoid that. `working-directory-gone-during-a-remote-exchange` is expected to fail.
