# F505: a destination that folds names dropped a file

**How it showed.** A review of the code found it. `makefile` replaced `Makefile`, with exit 0.

**Cause.** The second name found the first's copy, and took it for an old version.

**Fix.** Each run makes three names that differ in case or in the encoding of an accent, and refuses a destination that takes two for one.

**Tests.** `backup-onto-folded-names-loses-a-file`.

**Cost.** Such a destination is refused even if no names collide.
