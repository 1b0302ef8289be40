# F925: on a gateway's mount, a program that took both kinds of lock waited for itself

**Found by** an independent attempt to break F910's fix.

**How it showed.** A program took `flock` and then `lockf` on one file, on the mount for Samba. It never returned.

**Cause.** That fix gave every range that covers a file a *mirror*, which is a `flock` lock. It was meant only for the gateway's clients.

**Fix.** Samba and Ganesha take locks of open file descriptions, so a call that is seen to be for a process's own lock gets no mirror (`fuse/locks.rs`).
Any other mirror passes the `flock` of its own process (`format/file_lock.rs`). That rule alone was the first plan, but a script that runs its program under flock(1) has two processes.

**Test.** `both-kinds-of-lock-on-a-gateway`.

**Cost.** A look at `/proc` for each lock on a whole file on such a mount. A description's lock on a whole file there still conflicts with another process's `flock`, since it can't be told from a client's.
