# H58: after the fix of H38, `shoal up` refused a copy of a directory that had other keys

**How it showed.** An independent tester of that fix found it. The original was running. The error asked for a `--state-dir`, which `up` doesn't take.

**Cause.** The copy's `seen/` names the original's address. The store there refused the copy's keys, so its servers couldn't tell a copy from a move, and wouldn't guess.

**Fix.** `shoal up` records a move then (`settle` in `cluster/seen/servers.rs`). That keeps every note in force, and can't harm an original, which has a `seen/` of its own.

**Test.** The trial `copied-directory-with-other-keys`.

**Cost.** After a move, `up` asks the former address too, which takes up to five seconds if that is silent. It records nothing while an added disk is away.
