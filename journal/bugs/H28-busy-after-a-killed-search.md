# H28: a killed search kept its mount busy

**How it showed.** A user's search, on a mount that has another on it, waited for a lock of a silent node. The user killed it. With no program left on the mount, `umount` said that it was busy, until that lock came.

**Cause.** Since [the fix of S8](S08-search-behind-a-cover.md), a thread of the node follows the way to each hit through the caller's mount. Nothing ended its lookup when the search is given up.
A killed `find` keeps a mount busy for as long, but it stays in sight meanwhile.

**Fix.** That thread is on an errand (`fuse/outside.rs`). When its search is dropped, the mount answers the errand's waiting request with `EINTR`: a lookup, or the attributes or ACL for a check of permission.
Any other error would make the kernel drop the name, and unmount the cover.

**Test.** The trial `umount-after-a-killed-search`.

**Cost.** None.

An independent check ran the trial, and read the code for a thread's number that is used again, and for a task that is woken without descriptors. It found nothing.
