# F503: a plain backup removed a foreign file

**How it showed.** A review of the code found it. After a run that failed to make its snapshot, the next removed a stray without a word.

**Cause.** Leave to remove was saved before the snapshot existed, and the next run skipped its look.

**Fix.** The marker changes once, when the snapshot exists. Every run that compares everything looks first, and none removes a file that was made after it began.

**Tests.** `plain-backup-removes-a-foreign-file`, and `strays_and_failures_hold_up_no_other_file` on three file systems.

**Cost.** None.
