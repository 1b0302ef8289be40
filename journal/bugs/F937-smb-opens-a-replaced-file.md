# F937: an SMB client opens the former file of a replaced name (open)

**Found by** an independent test of the exports.

**How it showed.** Three seconds after a node's `rename`, a client read the old contents, and its synced write went to the old file. Another program there had that open.

**Cause.** Linux 6.1's client gives an `open` the handle that it already has for that path, if the flags are equal. It does so with `actimeo=0` and without leases. [F933](F933-smb-flock-ends-at-anothers-close.md) has the same cause.

**Why it stays.** No `open` reaches the gateway. The same script fails on ext4 that is exported in the same way.

**Tests.** `smb-opens-a-replaced-file` is expected to fail.
