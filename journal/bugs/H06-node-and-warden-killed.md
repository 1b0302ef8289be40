# H6: a node that was killed with its warden couldn't die

**How it showed.** After `kill -9` of both, the node stayed, every call on its mount hung, and so did `shoal mount`.

**Cause.** A thread in `NOTIFY_STORE` waits, unkillably, for a page whose read nobody will answer. It keeps `/dev/fuse` open, so the kernel doesn't end the connection. Only the warden would have.

**Fix.** The warden starts a *sentinel*, a shell that aborts the connection once node and warden have both let go of a pipe (`fuse/sentinel.rs`). `pkill shoal` doesn't hit it.
If it is killed too, as with a whole cgroup, `shoal mount` finds in `/proc` that only killed processes hold the connection, and aborts it before it touches the mount. That needs Linux 6.16. `shoal restart` aborts it on any kernel.
Notifying through a cloned descriptor was considered, but requests that haven't been read end only with the last descriptor.

An ordinary user can abort a connection only if `/sys/fs/fuse/connections` is mounted, as it is under systemd. Without that, the warden sends `NOTIFY_RESEND` and fails every request
that it then reads, until the dead node's threads and its own have ended (`fuse/last_requests.rs`). Its exit then ends the connection. That needs Linux 6.9. If the warden is killed too, the sentinel starts another that does the same.

**What is left.** If all three are killed, calls hang until the next `shoal mount` or `umount -f`: the trial `killed-node-with-no-guard`, which is expected to fail.
These ways were weighed by reading the kernel:

- Every notice goes through a descriptor of the connection, and a read that nobody has taken ends only with the last of those. So no choice of descriptor helps, and a page can be locked at any moment before a notice reaches it.
- `FUSE_REQUEST_TIMEOUT` is fixed as the mount begins, and holds for every request. It would end a live mount for a long wait for a lock, or a long outage.
- A process could leave `io_uring` a write to the abort file, to be made as it is killed. It would have to sleep in state D all its life, and must not fire while the warden still has pages to drop.

One more way was built as a small program, and failed. A thread submits three requests to `io_uring` at once: a read of a terminal, which waits within the call, in state S; a read of `/proc/self/mem`, which fails only
if the thread has been killed, and otherwise empties the third; and a write to the abort file. It rightly did nothing when stopped and resumed. But when killed it aborted nothing either.
From reading the kernel, `io_uring` leaves every buffered write of such a file to a worker, which dies with the process. Linux AIO can't write that file at all.

**Tests.** The trials `kill-node-and-warden`, `kill-node-and-all-its-guards`, `killed-users-node` and `killed-users-node-and-warden`.

**Cost.** One more process and one more thread for each mount.

