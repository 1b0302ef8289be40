# S25: a user outside the mount's PID namespace made a program set-group-ID for another group

**How it showed.** An independent check of [S24's fix](S24-root-without-capabilities.md) found three ways, each by a caller that the node can't see.

| Who | What | Seen |
|---|---|---|
| Any user | Made set-group-ID programs in a directory while another node ran `chmod g+s` on that | 18 of 183 kept the bit, with the directory's group |
| User 0 with no capabilities | The same, while another node changed the directory's group | 3 of 230 |
| The same | Changed an open file by `ftruncate`, `fallocate` or `copy_file_range`, after another node had made it set-user-ID | The bit stayed, every time |

**Cause.** The node took the kernel's word that the caller may keep such a bit. But the kernel asks that only if it knows of the bit, and goes by the group that it knows.

**Fix.** Its word counts only for what it knew (`node/fs/actor.rs`). The mount notes whether it has told the kernel a new group or set-ID bit since it last saw the file's lock (`fuse/kept_modes.rs`).
A call that makes or sets such a bit is then stale, and the kernel makes it again. A change to a file's contents has no second try, so it clears the bits unless the kernel knew of one, and left it.
A directory that begins to pass its group on counts as having a new group.

**Test.** The trial `unseen-set-id`, seen to fail in all these ways. It also checks that real root keeps the bits.

**Cost.** Real root, if it is unseen, clears a bit that another node has set since the file was opened or last looked at. POSIX allows that.
In a directory that has a new group, it gets no set-group-ID bit on a file made with `O_TMPFILE`, and other users get one only for their primary group. That lasts while the kernel keeps the directory.
