# S7: a ring showed the names in a directory that its user couldn't list

**How it showed.** `ring-lists-closed-directory` and `run-hides-names`: in a directory of mode 1733 a user read others' names out of its ring, one for each lease.

**The cause.** A lease on part of a large directory ends at a real name, which the ring holds in full. Its filter also lets a user test guesses at any speed. A lease asked only for write and search permission.

**The fix.** It asks for read permission too (`node/rings/grant.rs`). A change of the directory's mode or ACL already ended it.

**Tests.** The two trials. The first speaks to the node without the library, and was taught the new way to take a ring ([S11](S11-hole-in-ring.md)), or it would have passed for want of one.

**Cost.** Uploads to such a directory go through the mount.

An independent check ran the changed trial on the old build, and on a directory that may be listed. Both times it learnt all ten names, so it doesn't pass for want of a ring.
