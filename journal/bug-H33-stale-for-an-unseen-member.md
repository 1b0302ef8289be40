# H33: `fsetxattr` gives an unseen member of a group one `ESTALE` (open)

**How it shows.** A caller outside the mount's PID namespace has a file open, and may write to it only by a supplementary group, an ACL or a capability. Another node takes some permission away, from anybody.
The caller's next `fsetxattr`, `fremovexattr` or `futimens` with no times fails with `ESTALE`, and changes nothing. The same call then works. User 0, the owner and the primary group are never affected.
Such a call also gets `ESTALE` if it crosses the other node's change, as it did before: 2 of 341 pairs did, when `posix::races` was run with one such caller. The other pairs were right.

**Cause.** It is the price of [S1's fix](bug-S01-chown-against-chmod.md), which was the worse bug. The node can't judge such a caller, and sees three requests: attributes under the old mode, attributes under the new, and the change.
Those are also the requests of a call that was checked by the old mode, with another thread's `stat` in between. The kernel makes a call on a path again, but not one on a descriptor.

**What was tried.** The mount takes the file's lock when it first tells such a caller the new mode. That mends the case of a file that is opened or looked at after the `chmod`, but not that of a first request which itself comes under the lock.
Taking the kernel's lock whenever the cluster's is given up would leave only a short race. It hasn't been tried.

**Test.** The trial `unseen-member-after-chmod` is expected to fail.
