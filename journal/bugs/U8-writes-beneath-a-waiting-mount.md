# U8: programs wrote to the bare directory of a waiting mount

**How it showed.** A review of the packaging suspected it. We stopped the only server, started `shoal mount --wait`, and ended that by `SIGTERM`. A file that was then written and synced there landed on the bare directory.
We didn't run systemd. That it does the same after 90 s is its documented default.

**Cause.** Nothing covered the directory until the node had joined.

**Fix.** The mount is put into the tree before the node joins, and served afterwards (`fuse/mount_point.rs`). Callers wait meanwhile. A node that is stopped or killed leaves it dead, and one that fails takes it away again.

A seal would have needed another way for users and for network file systems. A dead mount as the cover would fail scripts that wait for the mount to be listed, and then use it.

**Cost.** `df` waits for a mount that is waiting, as it does in an outage. It can be killed.

**Not tried.** The units set no `TimeoutStopSec`, so by reading systemd kills a stopping node after 90 s of an outage, with its unsynced changes.

**Test.** The trial `writes-beneath-a-waiting-mount`.
