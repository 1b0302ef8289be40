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

**Callers that can't be seen.** Write permission that may rest on their groups went by the kernel's word, if the permissions that it was last sent still held. Another thread's `stat`, between the check and the request, hid a change.
The kernel checks and asks under the file's lock, so its check went by something that it was told since that lock was last in other hands. Every changing request shows the lock. The mount now keeps whether a permission or an ACL was
narrowed since then (`fuse/kept_modes.rs`). If so, and the user and primary group don't decide it, the call is stale. That refusal shows the lock too, so the second try goes through.

A call on a descriptor has no second try. So when such a caller is first told narrower permissions, the mount takes the lock itself (`fuse/mounted/unseen.rs`), which covers all that come by a path or open the file afterwards.

The sticky bit had the same fault, by reading: the kernel's word was taken for whichever file that user's *last* lookup had found. It now counts only if all lookups of the name, since the lock was seen, gave one answer (`fuse/unseen.rs`).

**What is left.** A call on a descriptor gets `ESTALE` if it crosses the narrowing, and only a hidden group allows it ([H33](H33-stale-for-an-unseen-member.md)).

**Tests.** The trials `chown-leaves-set-user-id`, `chown-among-chmods` and `set-group-id-of-another-group`. `posix::races` races every pair of 48 changes on two nodes, bulk tags among them,, and demands
the outcome of one order or the other on tmpfs. Before the fix, when it had 34, 13 of its 817 races ended otherwise. `posix::ring_races` does the same with each call that a ring takes, and found nothing.
Stores to a mapping aren't raced: no permission is checked for them.

**Cost.** Each change reads its caller's status in `/proc`.

An independent check ran overlayfs on a mount, a user namespace, and groups and ACLs that another node had just set, and all were right. It showed the fault with unseen callers: under load, a caller that the node couldn't see made a directory after
6 of 152 `chmod 700`s had returned, and one that it could see after none of 156. That is the trial `unseen-caller-after-chmod`. `posix::unseen` shows that those who have a right keep it.

`chown-leaves-set-user-id` has 100 s for 1,500 files, a limit that was set when it always stopped early. Each file takes about twenty flushes of the disk, as the lock goes to and fro, and took nearly as long before the fix.
At its pace over 150 files, beside other work on the disk, it needs 80 s; on crowded cores it ran out of time. So it runs by itself. Its limit and work are unchanged.

An independent check of the part for unseen callers found that [user 0 without capabilities](S24-root-without-capabilities.md) still won the first race, and that [a refusal could pass for success](W26-change-that-passed-for-made.md). Both are mended.
