# H6: a node that was killed with its warden couldn't die

**How it showed.** After `kill -9` of both, the node stayed, every call on its mount hung, and so did `shoal mount`.

**Cause.** A thread in `NOTIFY_STORE` waits, unkillably, for a page whose read nobody will answer. It keeps `/dev/fuse` open, so the kernel doesn't end the connection. Only the warden would have.

**Fix.** The warden starts a *sentinel*, a shell that aborts the connection once node and warden have both let go of a pipe (`fuse/sentinel.rs`). `pkill shoal` doesn't hit it.
If it is killed too, as with a whole cgroup, `shoal mount` finds in `/proc` that only killed processes hold the connection, and aborts it before it touches the mount. That needs Linux 6.16. `shoal restart` aborts it on any kernel.
Notifying through a cloned descriptor was considered, but requests that haven't been read end only with the last descriptor.

**What is left.** An ordinary user can abort a connection only if `/sys/fs/fuse/connections` is mounted, as it is under systemd. Without that, a user's killed node can still stick, and the mount warns of it as it starts.
Not tried: having the warden send `NOTIFY_RESEND`, and fail every request that it then reads.

**Tests.** The trials `kill-node-and-warden` and `kill-node-and-all-its-guards`.

**Cost.** One more process and one more thread for each mount. If all three are killed, calls still hang until the next `shoal mount` or `umount -f`.

An independent check saw both remainders hang a mount at the first try. Their trials are expected to fail: `killed-node-with-no-guard` (all three are killed) and `killed-users-node`.
