# F730: `check` failed on a mount of 0.2.0 that has released files

Found by an independent test of upgrades.

**Cause.** The check now looks for each released file's object. It asks the mount for its bucket, which one of 0.2.0 can't say.

**Fix.** `--s3` is taken together with a mount. Without it, the `s3.toml` beside the mount's keys or in `/etc/shoal` is tried. That may be another bucket's, so what it lacks counts as not checked, with exit 2, and never as damage. To leave the objects out would call a volume clean that hasn't been checked.

**Test.** `check-of-an-old-mount-finds-no-bucket`.
