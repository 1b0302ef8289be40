# H173: a minute after a crash, deleting from a full volume nearly stops (open)

**How it shows.** An independent check of the promises found it, in the profile `more_names` with seed 535976, on two builds. For two or three minutes a node deleted a few files a second, while the leader refused it space 4,000 times a second. No call failed, and the volume was emptied in the end.

**Cause,** by reading. The files deleted in the first minute are [kept for the dead nodes](bug-L28-unnamed-files-behind-a-fence.md). Then thousands of jobs free them at once (`REAPS_AT_ONCE` in `node/orphans.rs`), and each asks for space by itself, so a program's `unlink` is one among thousands.

**What was tried.** Three simpler scripts, with one dead node and one deleter, didn't show it. So that cause isn't confirmed, and no fix was built. Left to try: let only a few such jobs run while space is short.

**Test.** The trial `deleting-slows-after-a-crash` is expected to fail. It repeats that run, but hasn't shown the refusals in its own first two tries.
