# T175: a test of truncations depended on luck to end in time

**How it showed.** `posix::sizes::what_was_truncated_is_never_sent_as_zeros` once ran into the limit of 240 s. It had seen no wrong byte. The nodes had logged nothing, and stopped at once when asked.

**Cause.** The test needs 500 sends that find some bytes. But a truncation is nearly always waiting when an append gets the lock, so the reader mostly finds the file empty. In nine runs of that load for 24 s, on builds from before and after the latest fixes, it found bytes between 0.4 and 7 times a second. It needs two. The failed run kept no counts, so a hang isn't ruled out, but none showed in 18 runs.

**Fix.** The appends and truncations are as they always were, for all 500 sends. So are the demand on each send, and the limits. The reader used to rest for 20 ms after an empty send. After a minute it now asks again at once.
Where it found bytes 0.4 times a second with the rest, it found them 5 to 20 times without. It makes hundreds of times as many calls, and each is checked. Six runs took 9 to 77 s.

**Checked.** An independent reader found it as strict as the original. With the guard on a file's last page taken out, 82% of the sends that found bytes had zeros without the rest, and 33% with it.

**Tried first.** Slowing the truncations after 120 s. An independent reader held that to be less strict, since the remaining sends met fewer truncations. It has been taken back.

**Later.** The first minute, with its rests, was the less strict part, and used a quarter of the limit. So the reader now never rests. The writers, the 500 sends and the demand on each are as they always were.
