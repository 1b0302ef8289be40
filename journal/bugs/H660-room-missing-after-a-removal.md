# H660: `ENOSPC` with room free, after a removal

**How it showed.** It was found by an independent test of adding and removing disks. After seven of eight disks were removed, files didn't get the room that `df` showed.

**Cause.** The pool's reserve was worked out anew when a disk was added, but not when one left.

**Fix.** It is worked out at both.

**Test.** The trial `room-missing-after-a-removal`.

**Cost.** None.
