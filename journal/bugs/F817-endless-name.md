# F817: `shoal tag` grew without end on input with no newline

**How it showed.** An independent test under stress found it, with `find -print0` and no `-0`.

**Cause.** A name was read whole before it was judged.

**Fix.** At most 16 MiB are read for one.

**Tests.** `endless-name-swells-tag`.

**Cost.** None.
