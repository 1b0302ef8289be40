# F933: an SMB client's `flock` ends at another program's `close` (open)

**Found by** an independent test of the exports.

**How it showed.** One program on a client held a `flock`. Another there opened and closed the file, and a node could then take the lock.

**Cause.** Linux 6.1's client shares one handle between opens that have equal flags, and a `close` unlocks all of that handle's `flock`s. A trace of Samba shows one open, and then an unlock.

**Why it stays.** The gateway gets an ordinary request to unlock. The same script fails on ext4 that is exported in the same way. `lockf` is right.

**Tests.** `smb-flock-ends-at-anothers-close` is expected to fail.
