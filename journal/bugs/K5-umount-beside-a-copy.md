# K5: `umount` of a mount that has a copy returned without saving (partly open)

**How it showed.** It was among [the kernel's own](K-the-kernels-own.md). With a bind mount left, `umount` returned, the node was killed, and the last second's files were gone.
An independent test of the first fix lost files beside an overlay too, and those of `shoal run` after the copy had been noticed.

**Cause.** Linux syncs only when a file system's last mount goes, and sends no request for the others.

## The mount's own `umount`

Linux flushes the file of `acct(2)` when the mount that it was opened on goes, and `umount` waits for that. The file doesn't make the mount busy. In a prototype, `umount` waited for a paused node beside a bind mount.

So a small process, alone in a process namespace, keeps its accounts in a file that only the node's requests know (`fuse/umount_hook.rs`). The node syncs before it answers that flush.
It needn't know of any copy, so this covers sandboxes, overlays, other process namespaces, stores to mappings and rings.

The hook is set at the first unsaved change, writable `open` with a twin, or permit for a ring. Setting it as the mount starts was simpler, but needs the root's attributes.
A mount that had done nothing would then hold that lock, and one that started beside a paused node would be busy, and late.
A read-only remount flushes the file too, and so does the process's death, so the hook is then set again in the same way.

An independent test of this found three faults. The process opened the hook by a number of the node's in `/proc`, which is another program's if that `/proc` is an outer namespace's. Accounts were then appended to that program's output.
It now gets the number that `/proc` itself gives, and checks the inode (`hook-writes-into-a-strangers-file`). And rings kept their leases after a flush, so nothing set the hook again (`umount-after-a-run-and-a-refused-remount`).
And while a paused node had the root's attributes, our look kept the mount busy after its change had been answered, so that `umount -l` didn't sync even with no copy.
The look is now given up after a second, and changes are committed while an attempt outlasts their wait (`umount-while-the-hook-waits`).

## A copy's `umount`

While changes come, the node reads the table of mounts of each namespace that it can see (`fuse/copies.rs`). If the mount is at two places, it commits each change before it answers, and ends the leases of `shoal run`.
Its own table announces changes. For the others a search is good for 0.1 s, or for 500 times as long as it took.
A review found that it read its own namespace's table through the oldest process there, which could be in a `chroot`. It now reads its own first.

**Tried and dropped.** At first a private namespace's copy at the same place counted too. But `unshare --mount` makes one of every mount, for programs that never use it.
Beside one, making 1,200 names took 16 s in place of 0.2, on a crowded machine, and `rename-wins-twice-on-a-moved-mount` ran out of time.

## What is left

For a copy's `umount`: copies that aren't noticed; changes from before one was; and stores to mappings, which aren't answered one by one.
A namespace can also be made and unmounted while the node is paused, as in `unheard-umount`. No hook can be set there, so only committing every change would cover that.

The same holds for the mount itself while it has no hook:

- The node lacks the rights, or the kernel has no accounting.
- The mount was moved, covered or made read-only by itself before its first change, or a directory above it was renamed. The node logs that, and tries again ever more seldom.
- The root's attributes couldn't be had within a second. The same follows.
- Only stores to older mappings have come since the hook's process was killed, or a read-only remount was refused.

Two suspicions weren't followed up. Linux is thought to hold one mutex for the machine while `acct` opens its file. A node that is paused just then would keep other mounts there busy, and committing each change, until it runs again.
And one `umount -l` in 17 lost a write beside remounts, killed keepers and a sandbox's writer. That was before the look at the root had a bound, which may have been the cause.

**Tests.** `umount-beside-a-copy`, `umount-beside-an-unnoticed-copy`, `umount-beside-an-overlay`, `umount-after-a-run-beside-a-copy` and `umount-of-a-copy-beside-a-chroot`. `unheard-umount` is expected to fail.

**Cost.** A mount that has made a change has one more small process, and that change waits for it to start, or for a second if a silent node has the root. Beside a copy, `umount` now waits out an outage, as it does without one.
On a mount that is bound into a container, each change takes as long as an `fsync`. `--only-fsync-saves` turns all this off, and `syncfs` still saves there. Any other mount makes one more system call for each change.
