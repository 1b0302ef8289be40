# F406: a snapshot wasn't of one moment

**How we knew.** A review of the code found it. One node copied a file and another deleted the original, while `create` waited for a third. The snapshot had neither.

**The cause.** Each node committed at its own moment, and later commits got in.

**The fix.** After the ordinary round of commits, a second one pauses all changes until the image is taken. Nodes end the pause by themselves after a heartbeat. If the image wasn't taken by then, the leader starts over with twice the time. So waiting for a silent node pauses nobody.

At first that left out stores to mappings. They were written back in the first round only, so a snapshot could have a later change without them.
Only a fault can hold a store back. So the pause now takes back every page that could be stored to before it commits, and gives out no more until it ends.

**Tests.** The trials `snapshot-lacks-a-file-that-always-existed` and `snapshot-has-a-later-store-only`.

**The cost.** Writers wait for a commit and an image at each named snapshot. They also wait for writable pages to go, which takes up to a lease if a direct read has one pinned. Nodes of 0.2.0 aren't held. Temporary snapshots have no pause, since any user can ask for them.
