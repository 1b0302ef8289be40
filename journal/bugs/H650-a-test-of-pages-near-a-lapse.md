# H650: a sync fails when a test of mapped pages meets a lapse

**How it showed.** `e2e/faults::no_promise_breaks_under_load_and_faults` failed once: a sync gave `EIO` on a live mount, and nothing was lost. The node had logged "the lease ran out while its pages were being tested".
It had been cut off for 245 ms, from 650 ms before, and the lease was a second.

**Cause, by reading.** A [test](../decisions/careful-drop.md) lets go of its pages. If one then vanishes, and the warden may have swept, a direct read may be lost, so the sync must fail.
The warden starts at three quarters of the lease, and a test could begin a sixteenth before that: 62 ms here. The times fit, with TCP resending after 200 and 600 ms. We didn't reproduce it.

**Change.** No test begins within a quarter of a lease of the warden's start. A renewal in the last sixteenth counts as a lapse, since the warden may hear of it too late. Pages that can't be tested are watched instead.

**What is left.** This narrows the window, and no test forces it. A node that is paused during a test still fails the sync, and so does one that loses a page to reclaim during a test within ten seconds of a lapse.

## Two other failures of the same full runs

| Test | Cause | Change |
|---|---|---|
| `durability::every_form_of_sync…`: the unsynced file survived | By reading: a killed node is now closed at once, and the node that swept after it committed though it had found no orphan | The sweep commits only if it changed something. The test is unchanged |
| `holdups::a_cold_leaf…`, every time | Its set-up's merge now moves the last leaf, so the test damaged a block that was no longer in use | It finds the leaf after that merge |

The first run, on `69dbec90`, also failed on ruff and `e2e/releases`, which were mended by then. The third passed all 1,723 tests in 1,364 s. Its build took 429 of those, beside other work.
