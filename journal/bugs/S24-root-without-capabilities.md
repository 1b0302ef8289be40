# S24: user 0 with no capabilities made a file set-user-ID for another user

**How it showed.** An independent check of [S1](S01-chown-against-chmod.md) dropped all capabilities, as a container can, outside the mount's PID namespace. It kept calling `fchmod` on its own file while another node gave that to a user.
The very first file ended set-user-ID for its new owner.

**Cause.** The node can't see such a caller's capabilities, and took user 0 to have them all. So it never judged that user's changes again.

**Fix.** Those capabilities are only *presumed* (`node/fs/actor.rs`). The kernel's check proves them, unless it may have passed the caller without them, and then the call is stale.

- What takes ownership is in doubt if the kernel took the file for user 0's at any time since its lock was last seen, and has been told otherwise since (`fuse/kept_modes.rs`).
- Writing to another's file or directory is judged as for [a hidden group](H33-stale-for-an-unseen-member.md).
- An `open` that was to make a file, and finds another's, starts again. The kernel had checked nothing.

The kernel checks an owner without asking. So the mount has it take the new one in before it refuses, and the second try goes through. For a file that is open it does so at the notice of the `chown`.

**What is left.** By reading: if another node puts a user's directory in place of its own, user 0 can move that to another parent without the right to write to it. It could already rename it where it was.
User 0 of overlayfs or the NFS server is still taken to have all capabilities, if the node can see the thread.

**Tests.** The trial `unseen-root-without-capabilities`. `root_keeps_its_rights_over_what_another_node_has_given_away` shows that real root loses nothing. The other two cases were found by reading.

**Cost.** Unseen root's call on a descriptor can get `ESTALE` if it crosses another node's `chown` or `chmod`. Giving away root's file takes a request more on each such mount that has it open.

An independent check ran the tests, and found that the right to keep set-ID bits was still presumed without proof: [S25](S25-set-id-of-an-unseen-caller.md).
