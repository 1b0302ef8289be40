# 155. No default for a safeguard

## The problem

`Disk` had 46 methods, and most had a default that did nothing or said yes: `anchor`, `take_journal`, `check_claim`, `revoke`. A back end or a wrapper that left one out still compiled. Two wrappers did leave them out. The one in `shoal bench size` passed on neither `tell` nor `take_journal`, so its node ran without the check for a short journal.

## Options

- **One trait, with the defaults removed.** Each wrapper then spells out 46 methods, and nothing says which belong together.
- **Three objects behind accessors,** such as `disk.fencing().admit(…)`. That changes every caller, for no gain in safety.
- **Three traits, of which `Disk` is the sum.** Methods of a supertrait can be called on `dyn Disk` with no import, so no caller changes. This is what we chose.

Only three defaults are left: `write_parts` and `lead_after`, which are built from other methods, and `traffic`, which is a report. A type that only changes another disk's I/O implements `Io` and `Wrapper`, and gets all of that disk's `Fencing` and `Lineage`.

## What it costs

Each back end now spells out what it used to inherit: 9 methods for Ceph, 5 for the store's client and 24 for a stopped store's directory. No call costs more.
