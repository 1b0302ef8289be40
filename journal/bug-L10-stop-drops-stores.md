# L10: stopping a node threw away stores to a mapping

**How it showed.** A program stored to a shared mapping. Seconds later its node got `SIGTERM`, or `shoal down`, and exited with 0. The store was gone.

**Cause.** A node that leaves refused all changes first, and only then took the kernel's pages. So it refused their write-backs.

**Fix.** It first stops giving out pages that could be stored to, and waits until all dirty ones are written back (`collect_stores` in `node/locks/promises/pages.rs`). If one of them fails, it exits with an error.

**Test.** The trials `stop-drops-mapped-stores` and `stop-with-mapped-stores`.

**Cost.** Stopping takes as long as writing the dirty pages does.
