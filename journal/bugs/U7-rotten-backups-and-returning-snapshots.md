# U7: a rotten backup is called equal, and a deleted snapshot returns (open)

A review of the code suspected three things. No fix was tried.

| Case | Outcome | Cause | A fix |
|---|---|---|---|
| A bit flips on the destination's disk | The next run says "is equal" (`backup-onto-a-rotten-disk`). `--repair` mends the file | It looks only at `ctime` | Read the destination, or claim only what was checked |
| A scheduled snapshot is deleted, and the leader is killed | Its name is back, with a later file (`deleted-scheduled-snapshot-returns`) | By inference, a new leader knows only that this period has none | Record the last period in the volume |
| A copy of a destination is backed up to | It deletes the first destination's snapshot. The next run there was right all the same, by `diff -r` | Both have one id | None is needed: it costs one full comparison |

The two trials are expected to fail.
