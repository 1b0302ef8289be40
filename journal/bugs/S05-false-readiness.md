# S5: any user could say "ready" for a mount

**How it showed.** `mount -t shoal` returned 0 with nothing mounted, or left a mount without its `ro`. It also returned 0 where another volume was mounted.

**Cause.** `--background` waited for any datagram on an abstract socket, whose name anybody can read. And `mount.shoal` took any live FUSE mount at its place for its own.

**Fix.** The word comes on a socket pair, which has no name (`cli/background.rs`). A live mount counts only if its attribute `system.shoal.volume` names the same stores, and it has the
restrictions that were asked for. Otherwise `mount.shoal` exits with 32.

**Tests.** The trial `false-word-of-readiness`; `mount_succeeds_over_a_live_mount_only_if_that_is_what_was_asked_for`.

**Cost.** Mounting again under another spelling of the same stores is refused, where it used to do nothing.

An independent check read the fix, and found no way round it.
A second mounted over a user's FUSE mount, live and dead, and over a `tmpfs`, and asked again with other options. It got success only along with the mount that it had asked for.
