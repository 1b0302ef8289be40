# F120: a passing read error ended a mount

**How it showed.** An independent record under faults found it. A node's first commit to an added disk fell in 3 s of read errors.

**Cause.** That disk is opened at its first use. An unreadable signpost counted as none, and an unreadable label as another disk's. Any error of a commit ends the node.

**Fix.** A commit first waits until the disks on which it has space can be opened.

**Tests.** `failed-read-ends-a-mount`.

**Cost.** If both copies of a signpost stay unreadable, the node waits and says so in its log, where it used to end.
