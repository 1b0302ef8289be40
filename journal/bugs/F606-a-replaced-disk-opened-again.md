# F606: a replaced or abandoned disk opened again by itself

**How it showed.** It was found by an independent test of restores. A copy on other machines was made the volume, and the original opened as soon as its machines restarted. And after an upgrade was undone from a copy, the abandoned disk opened at the next upgrade, without the later syncs.

**Cause.** A copy's roster forgot the original's witnesses, so its promotion asked for none of them. And an earlier release's notes were read only for a disk without a roster.

**Fix.** A copy remembers the volume's witnesses. Its promotion needs their signatures, or `--without` for each, as any restore does. A disk that has never been claimed is held against the earlier release's notes at each start.

**Test.** The trials `original-reopens-after-its-copy-is-promoted` and `abandoned-upgrade-opens-again`.

**Cost.** Promoting a copy on other machines takes `--without`. Witnesses that are left out can still open their own disk, since nothing reaches them.

## Copies of 0.2.0, and disks that have had a claim

**How it showed.** A review of the code suspected both, and trials showed them.

**Cause.** 0.2.0 recorded no original's witnesses in a copy. And a claim overrules an earlier release's notes, so they were never read again.

**Fix.** Such a copy is promoted only beside witnesses that all have notes of the volume, or with `--without the-original`. After a claim, an earlier release's notes count if their files are newer than this release's. A clock that was set back between the two can hide them.

**Test.** The trials `original-reopens-after-the-last-releases-copy-is-promoted` and `abandoned-upgrade-opens-again-after-a-claim`.

**Still open, and no fix is possible:** the release of format 7 writes nothing to a state directory, so to the abandoned disk and its witnesses it is a plain restart (`abandoned-upgrade-of-format-7-opens-again`).
