# U2: an interrupted repair, and a damaged held tree

A review of an earlier test's logs suspected three things.

| Suspicion | Outcome |
|---|---|
| An interrupted repair leaves a file that it listed as `moved` out of `lost+found` | Not reproduced. A file keeps one name until the transaction that moves it, so the next repair finds the same to do. The simulation's test of repairs now demands that each such file, from any attempt's list, is at the listed path. 312 histories passed, two thirds of them with repairs that were killed at random times. It wasn't tried on real processes |
| A repair fails with "it exists already" | Not reproduced in those histories, where any error fails the test. The report's name has the repair's own incarnation, and a move first removes the name that an earlier attempt gave |
| Damage to a held tree leaves the check unclean | True, and mended |

**Cause of the third.** Only a change to a held tree read it, so an old snapshot's stayed damaged until that was deleted. `shoal repair` found nothing to do. And once the leader had dropped the tree, as designed, the checker called its space leaked.

**Fix.** Each scrub ends by reading the held trees, and has the keeper drop one that is damaged. While the volume records a dropped tree, the checker takes space that nobody owns for that tree's.

**Test.** `a_scrub_drops_a_damaged_held_tree_and_the_check_is_then_clean` in the simulation.

**Cost.** The checker can't report a true leak until the snapshots up to that one are deleted. The free tree is then rebuilt, which frees both. `check --snapshots` still names the bad page in each later snapshot's image.
