# F606: a replaced or abandoned disk opened again by itself

**How it showed.** It was found by an independent test of restores. A copy on other machines was made the volume, and the original opened as soon as its machines restarted. And after an upgrade was undone from a copy, the abandoned disk opened at the next upgrade, without the later syncs.

**Cause.** A copy's roster forgot the original's witnesses, so its promotion asked for none of them. And an earlier release's notes were read only for a disk without a roster.

**Fix.** A copy remembers the volume's witnesses. Its promotion needs their signatures, or `--without` for each, as any restore does. A disk that has never been claimed is held against the earlier release's notes at each start.

**Test.** The trials `original-reopens-after-its-copy-is-promoted` and `abandoned-upgrade-opens-again`.

**Cost.** Promoting a copy on other machines takes `--without`. Witnesses that are left out can still open their own disk, since nothing reaches them.
