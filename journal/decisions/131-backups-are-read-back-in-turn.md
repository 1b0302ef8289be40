# Backups are read back in turn

## The problem

A bit flipped on the destination's disk, and every later run said "is equal" ([U7](../bugs/U7-rotten-backups-and-returning-snapshots.md)). Rot changes no time, size or attribute.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| How much | One copy in 31 in each run, and 64 MiB of others | Everything would make a nightly run on a large archive take longer than a night. A share alone would take a month to notice rot in a backup of ten files |
| Against what | The original in the last snapshot | A checksum on each copy would spare the volume and the bucket. But it would be an attribute that the original lacks, which `cp -a` would carry back, and earlier releases' copies have none |
| Which | By the copy's inode number, with the turn in the marker | A random share misses a third of the files in 31 runs. A hash of the path changes with each move. A turn by the date never comes for some files under a weekly schedule |
| What then | Copy it again, keep what was there beside it, and exit with 1 | Rot can't be told from a stranger's write that left no time behind, so [the rule](130-one-rule-for-letting-go-of-a-copy.md) forbids replacing it. Only naming it would leave the file with no good copy |

The reading is part of the look through the destination, so its findings are in the list of exceptions before anything is changed. The copy's cached pages are dropped first.
The command says "is equal" only if the run has written or compared every file. Otherwise it says how many it read back.

## What it costs

A thirty-first of the backup is read on both sides in each run without `--quick`, and that share of released files is fetched from the bucket. One huge file is read whole on its night.
The marker has a new field, so its compact form is `v2`, which 0.3.0 refuses. Only a destination with 1 KiB for attributes ever has that form.
