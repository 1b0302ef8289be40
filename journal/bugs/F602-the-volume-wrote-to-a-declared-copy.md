# F602: the volume synced to a store that was started with `--copy`

**How it showed.** It was found by an independent test of restores. The store of an added disk's copy was started at its original's address by mistake. The volume used it, and those syncs went when the drill was deleted.

**Cause.** Only a claim of a copy looked at the flag.

**Fix.** Until such a disk is claimed as that copy, its store lets in only witnesses, and takes no other claim. A blank one can be added only to that copy. The refusal is one that clients wait out, so a running volume goes on once the right store is back. Readers are refused too: what they saw of the copy would make them call the original rolled back.

**Test.** The trial `volume-writes-to-a-declared-copy`. The simulation used to start every store with the flag, and now gives it only to a copy's.

**Cost.** A further disk can't be read through such a store before its claim.
