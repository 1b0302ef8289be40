# W135: `check --dir` went to an added disk's former address

**How it showed.** An independent tester of the operator's tools found it. It couldn't check, or called a sound volume unrecoverable. The next `shoal up` waited for that address too.

**Cause.** A signpost changes only when the first disk moves. The checker ignored what `shoal up --store` had named, and the next `up` forgot it, in case it was that of a copy.

**Fix.** Both use those names until the cluster gets new addresses, as [a copy does](L36-snapshot-takes-added-disk.md).

**Test.** The trial `check-after-an-added-disk-moved`.

**Cost.** None.
