# L10: stopping a node threw away stores to a mapping

**How it showed.** A program stored to a shared mapping. Seconds later its node got `SIGTERM`, or `shoal down`, and exited with 0. The store was gone.

**Cause.** A node that leaves refused all changes first, and only then took the kernel's pages. So it refused their write-backs.

**Fix.** It first stops giving out pages that could be stored to, and waits until all dirty ones are written back (`collect_stores` in `node/locks/promises/pages.rs`). If one of them fails, it exits with an error.
`shoal down` isn't its parent, so the node notes that in its pid file, and `down` then exits with 1. For a node that was fenced or has no disks it gives a warning, as for one that it has to kill.

**Test.** The trials `stop-drops-mapped-stores`, `stop-with-mapped-stores` and `down-after-lost-store`.

**Cost.** Stopping takes as long as writing the dirty pages does.

An independent check ran a stop whose write-back fails. `shoal down` exited with 0 and said nothing, which is what the third trial now covers.
