# F415: any user could swell a mount

Found by independent tests of stress and of users' rights.

**How it showed.** The mount's memory grew without bound, by `changes` on deep trees, or by opening a snapshot's directories.

**Cause.** `changes` loaded all the directories above 4,096 files at once. Open directories of snapshots weren't counted.

**Fix.** A batch is cut until its directories take 4 MiB on each side. One file may take 12 MiB, and beyond that the command fails. Open directories count against their user's 262,144.

**Test.** The trials `deep-trees-swell-a-mount-by-changes` and `snapshot-handles-without-end`.

**Cost.** None that was measured.
