# H28: a killed search keeps its mount busy (open)

**How it showed.** A user's search, on a mount that has another on it, waited for a lock of a silent node. The user killed it. With no program left on the mount, `umount` said that it was busy, until that lock came.

**Cause.** Since [the fix of S8](bug-S08-search-behind-a-cover.md), a thread of the node follows the way to each hit through the caller's mount. Nothing ends its lookup when the search is given up.
A killed `find` keeps a mount busy for as long, but it stays in sight meanwhile.

**Fix.** None yet, and none was tried. A lead: the mount knows which requests are those threads' (`outside::is_calling`), and could fail one whose search has gone. Until then, try `umount` again after a lease.

**Test.** The trial `umount-after-a-killed-search`, which is expected to fail.
