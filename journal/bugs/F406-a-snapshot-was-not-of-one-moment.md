# F406: a snapshot wasn't of one moment

**How we knew.** A review of the code found it. One node copied a file and another deleted the original, while `create` waited for a third. The snapshot had neither.

**The cause.** Each node committed at its own moment, and later commits got in.

**The fix.** After the ordinary round of commits, a second one pauses all changes until the image is taken. Nodes end the pause by themselves after a heartbeat. If the image wasn't taken by then, the leader starts over with twice the time. So waiting for a silent node pauses nobody.

**Tests.** The trial `snapshot-lacks-a-file-that-always-existed`.

**The cost.** Writers wait for a commit and an image at each named snapshot. Stores to mapped pages aren't held, nor are nodes of 0.2.0. Temporary snapshots have no pause, since any user can ask for them.
