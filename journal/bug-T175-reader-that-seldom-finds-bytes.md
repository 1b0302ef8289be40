# T175: a test of truncations depended on luck to end in time

**How it showed.** `posix::sizes::what_was_truncated_is_never_sent_as_zeros` once ran into the limit of 240 s. It had seen no wrong byte. The nodes had logged nothing, and stopped at once when asked.

**Cause.** The test needs 500 sends that find some bytes. But a truncation is nearly always waiting when an append gets the lock, so the reader mostly finds the file empty. In nine runs of that load for 24 s, on builds from before and after the latest fixes, it found bytes between 0.4 and 7 times a second. It needs two. The failed run kept no counts, so a hang isn't ruled out, but none showed in 18 runs.

**Fix.** The first 120 s are as before. Once the reader has found bytes after that, the truncations come up to 200 ms apart, where they came up to 5. The 500 sends, the demand on each and the limit are the same, so a hang still fails. An independent reader agreed with the cause, and asked for that condition, lest the change of pace free a reader that was stuck. The sends that are left then meet fewer truncations each second.

**Not settled.** A second independent reader holds that this is less strict than before, in a run that lasts over 120 s. Such a run has had the former load for five times as long as a quick passing run, but not for all its 500 sends.
