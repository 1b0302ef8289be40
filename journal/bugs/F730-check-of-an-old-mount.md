# F730: `check` fails on a mount of 0.2.0 that has released files (open)

Found by an independent test of upgrades.

**Cause.** The check now looks for each released file's object. It asks the mount for its bucket, which one of 0.2.0 can't say.

**Why it stays for now.** To leave the objects out would call a volume clean that hasn't been checked. A guessed `s3.toml` could be another bucket's, and would report false damage.

**Test.** `check-of-an-old-mount-finds-no-bucket` is expected to fail.
