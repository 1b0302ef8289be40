# F123: a local rename unmounted what was beneath the directory

**How it showed.** `moving-mask-holds-in-a-snapshot` failed in CI: 3,838 of 3,892 tries read a masked file. Alone on two cores it failed 3 runs of 90, and on one core none of 48. In each failure the mask had left the table of mounts, so the live directory was bare too.

**Cause.** After a rename the mount checks that its kernel has the directory in the right place. During the next rename it can seem not to, and the mount then looks the name up itself. Programs' lookups wait at a gate while a subdirectory is renamed, but all of our own threads passed it. The kernel got the new answer for a name that it had yet to move, dropped the name, and detached every mount beneath it.

**Wrong guess.** That a torn read of the table had been remembered as "no masks". That lasts 20 ms, and these runs stayed open for seconds.

**Fix.** Those lookups, and those of a search's witness, wait at the gate (`outside::as_passer`). A gate stays closed for a second at most, so a slower rename is left to F112.

**Test.** `mounts-beneath-swapped-directories` failed 5 runs of 6 without the fix.

**Cost.** None was seen.
