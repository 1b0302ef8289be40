# U6: a removal didn't say that it waits for damaged metadata

**How it showed.** A review of the code suspected it, and a trial showed it. A leaf was damaged after the removal had begun, which then stood at 48 KiB to go, and gave no reason.

**Cause.** A pass skips bad pages, and only the start of a removal looked for damage.

**Fix.** The status names it, and advises `shoal repair`.

**Test.** The trial `removal-is-silent-about-damage`, which also follows that advice.

The review also suspected that a moved chunk is still read at its old place. But a removal moves no chunk: those leave by being compacted.
