# F421: a repair ended every follower

Found by an independent test of the operator's tools.

**How it showed.** `changes --follow` of a sound directory went on beside a damaged leaf, and ended with `EIO` once `shoal repair` had mended it.

**Cause.** A round compares a state that has the damage with one that hasn't. What those keys held can't be read, so nothing says whether their files were beneath the followed directory. [F404](F404-a-give-up-hides-a-change.md)'s fix fails such a comparison.

**Options.** The last state before the damage is no help, since a leaf that has rotted is shared with it. A repair's report names only what is lost, and nothing links it to a round.

**Fix** (`node/snapshots/feed/round.rs`). A round that meets damage walks the followed directory's entries in both states, and goes on with only those files, from the inode that it had reached. That needs no list of damage. If the walk or those files meet damage too, it fails as before: what a lost file was can't be said.

**Test.** `repair-ends-a-follower`.

**Cost.** Such a round lists every directory beneath the followed one twice.
