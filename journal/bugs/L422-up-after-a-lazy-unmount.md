# L422: `shoal up` succeeded while a node that still ran had no mount

**How it showed.** An independent tester of the operator's tools found it. A mount was taken away by `umount -l` while a file was open on it. `shoal up` then printed "Mounted at", and a file that was written and synced there never reached the volume.

**Cause.** `cluster/start.rs` went by the pid file alone, and the open file kept the node alive. By reading, so could a node that is slow to leave after `umount` or SIGTERM, but 20 tries did not show that.

**Fix.** A node that says it is ready counts as started only if its mount is in the mount table. If it isn't, the node is given five seconds to end, and another is then started. If it lives on, `up` and `restart` fail and say why. They don't stop it, which would cut off the files that are open.

**Cost.** They fail too if they are run in a mount namespace that lacks a running node's mount. A node that has been sent SIGTERM and has yet to unmount still counts as running, so wait for it to end before `restart`.

**Test.** The trial `up-after-a-lazy-unmount`, which fails without the fix.

An independent tester tried odd, relative, linked and renamed paths, a user's cluster, paused nodes and `restart` straight after `umount`, and saw a refusal only where a node ran without its mount; `restart` straight after SIGTERM did nothing in two tries of three, as the cost above says.
