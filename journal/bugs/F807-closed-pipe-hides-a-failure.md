# F807: a closed pipe turned any command into a success

**How it showed.** An independent test under stress found it: `repair --yes | true` did nothing, and `status` hid a dead disk, both with exit 0.

**Cause.** Any write that met a closed pipe ended the program with 0.

**Fix.** `print` drops the text, and the command carries on to its true exit. Only listings, which write to standard output themselves, end there. `check` exits with 2 if it can't write its report.

**Tests.** `closed-pipe-hides-a-failure`. An independent test of the fix found that `tag ls` still hid a missing file: `closed-pipe-hides-a-missing-file`.

**Cost.** None.
