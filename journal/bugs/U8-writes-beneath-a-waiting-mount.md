# U8: programs write to the bare directory after a waiting mount is stopped (open)

**How it shows.** A review of the packaging suspected it. We stopped the only server, started `shoal mount --wait`, and ended that by `SIGTERM`. A file that was then written and synced there landed on the bare directory.
We didn't run systemd. That it does the same after 90 s is its documented default, and the guide's line for fstab sets no other.

**Cause.** Nothing covers the directory until the node has joined.

**Fix.** None was tried. The node could cover the directory before it waits, as a dead mount does. `x-systemd.mount-timeout=infinity` would only narrow it.

**Not tried.** The units set no `TimeoutStopSec`, so by reading systemd kills a stopping node after 90 s of an outage, with its unsynced changes.

**Test.** The trial `writes-beneath-a-waiting-mount` is expected to fail.
