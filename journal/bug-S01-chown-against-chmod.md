# S1: a user became root, by `fchmod` while root took the file on another node

**How it showed.** A user kept setting and clearing the set-user-ID bit while root ran `chown` elsewhere, and the file ended set-user-ID root. With no help from root, a user
on two nodes made a set-group-ID program of a group that it wasn't in.

**Cause.** The kernel checks under locks that hold only on its machine. The mount's second check was a transaction of its own, before the change. And `chown` left the
clearing of set-ID bits to the kernel, which went by the mode that it had seen.

**Fix.** Every changing request is judged in the transaction that makes it (`node/fs/actor.rs`): owner, group, write permission, sticky bit, and which set-ID bits stay.
`chown` and truncation clear set-ID bits and `security.capability` there. A mode that the kernel sends along with them is only its own old one, and is ignored.

Judging by the caller's credentials alone would refuse what is allowed today: a request carries no groups or capabilities, and `/proc` doesn't show those that overlayfs or the NFS server act with.
So the kernel's word stands for a file of which it was only ever told the present permissions, and no ACL (`fuse/kept_modes.rs`). For any other the node applies Linux's rules.
Rings and bulk tags were already judged under the locks that they change by.

**What is left.** For a caller whose groups can't be seen, write permission goes by the kernel's word if the permissions that it was last sent still hold, and otherwise the call is tried again.
Another thread's `stat`, between that check and the request, can hide a change. Owner, sticky bit and set-ID bits don't rest on this.

**Tests.** The trials `chown-leaves-set-user-id`, `chown-among-chmods` and `set-group-id-of-another-group`. `posix::races` races every pair of 34 changes on two nodes, and demands
the outcome of one order or the other on tmpfs. Before the fix, 13 of its 817 races ended otherwise.

**Cost.** Each change reads its caller's status in `/proc`.

An independent check ran overlayfs on a mount, a user namespace, and groups and ACLs that another node had just set, and all were right. What is left is real: under load, a caller that the node couldn't see made a directory after
6 of 152 `chmod 700`s had returned, and one that it could see after none of 156. The trial `unseen-caller-after-chmod` is expected to fail. Refusing all such callers would shut out a container's root, whose capabilities can't be seen either.

`chown-leaves-set-user-id` has 100 s for 1,500 files, a limit that was set when it always stopped early. Each file takes about twenty flushes of the disk, as the lock goes to and fro, and took nearly as long before the fix.
At its pace over 150 files, beside other work on the disk, it needs 80 s; on crowded cores it ran out of time. So it runs by itself. Its limit and work are unchanged.
