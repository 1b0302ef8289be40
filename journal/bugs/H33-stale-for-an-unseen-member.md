# H33: `fsetxattr` gives an unseen member of a group one `ESTALE` (open where it crosses the change)

**How it showed.** A caller outside the mount's PID namespace had a file open, and might write to it only by a supplementary group. Another node took some permission away, from others.
The caller's next `fsetxattr`, `fremovexattr` or `futimens` with no times failed with `ESTALE`, however much later it came.

**Cause.** [S1's fix](S01-chown-against-chmod.md). The node can't judge such a caller, and sees three requests: attributes under the old mode, attributes under the new, and the change.
Those are also the requests of a call that was checked by the old mode, with another thread's `stat` in between. The kernel makes a call on a path again, but not one on a descriptor.

**Fix.** The mount sees the file's lock in the kernel *before* it gives up the cluster's (`fuse/mounted/unseen.rs`). No check by the old mode can be under way after that.
It hears of the recall by promising the file's ACL whenever such a caller asks for attributes, and acts only if the file or directory is open. It takes the lock by removing an attribute that no file has, for which the kernel asks nothing else.
Attributes that went only to somebody who needs no hidden right no longer count.

**What is left.** The error remains if the call, or another on that file, crosses the change: the lock is then in use, and its holder may be waiting for the recall. Beside a `chmod` every 20 ms, 2 calls in 100 failed, as they did before S1's fix.
Only a second try could mend that, and the kernel makes none. It also remains where the node can't open a file by its number, or lost the lock with its lease.

**Tests.** The trial `unseen-member-after-chmod`, and `a_member_of_a_group_keeps_its_rights_through_a_descriptor_from_before`. The trial `unseen-call-crosses-a-chmod` is expected to fail.

**Cost.** A recall of a file that such a caller has looked at, and that is open, takes a thread and a request more. If a call has the file locked, that is 10 ms, and never more than a second.
