# L16: under `shoal run` an overlay on a mount was bypassed

**How it showed.** `run-under-overlay`: in an overlay whose upper layer was on a mount, the lower layer's files seemed to be missing, and `touch` hid them behind empty ones.

**The cause.** The library finds a node by an attribute of the directory, and an overlay shows its upper layer's. So the library took a ring for the overlay's device, and answered as the upper layer alone would.

**The fix.** The attribute names the mount's device, and the library takes a ring only if the directory is on that one. That holds for any stacked file system.

**The test.** The trial.

**Cost.** The ring's version is now 3. Through an overlay, `shoal run` is no faster than the mount.

An independent check read the fix and ran its trials again. It tried no new case.
