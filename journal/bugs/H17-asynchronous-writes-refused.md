# H17: asynchronous writes got `EAGAIN` without cause

**How it showed.** On a lone node, an AIO write at offset 0 of a new file was refused (xfstests generic/208). On a user's mount, an `RWF_APPEND` beside another node's appender was refused for ever.

**Cause.** The size in the answer to a `CREATE` stayed among those that the kernel may have, although later writes had waited for that answer to be in.
And on a user's mount the kernel was set right by a read that didn't join the turn which had been taken for it. It waited until the turn was over, so the end had always moved again.

**Fix.** Writes and truncations supersede that size like any other. More generally, if no other node has had the file since it was opened, the kernel's size is true and no write is refused.
The read joins the turn. And without root the node now has the kernel look through the writer's own descriptor ([W12](W12-user-mount-sends-zeros.md)), which can also lower its size.

**Test.** The trials `asynchronous-write-alone` and `user-mount-append-starves`.

**Cost.** None.
