# H650: a sync fails when a test of mapped pages meets a lapse

**How it showed.** `e2e/faults::no_promise_breaks_under_load_and_faults` failed once: a sync gave `EIO` on a live mount, and nothing was lost. The node had logged "the lease ran out while its pages were being tested".
It had been cut off for 245 ms, from 650 ms before, and the lease was a second.

**Cause, by reading.** A [test](../decisions/careful-drop.md) lets go of its pages. If one then vanishes, and the warden may have swept, a direct read may be lost, so the sync must fail.
The warden starts at three quarters of the lease, and a test could begin a sixteenth before that: 62 ms here. The times fit, with TCP resending after 200 and 600 ms.

## The options

| Option | Outcome |
|---|---|
| Begin no test within a quarter of a lease of the warden's start | The first change. It only narrowed the window: a pause can be of any length, and reclaim within ten seconds of a lapse was taken for a sweep |
| Count the sweeps, so that only a true one fails the sync | Needed, but not enough. Nobody can tell afterwards whether a dropped page was pinned |
| The warden waits for the tester | A tester can be waiting for the paused node, or be paused too. So the wait needs a bound, and the error is back |
| **The warden takes the references itself, before it sweeps** | Chosen. It was [rejected for all pages](../decisions/careful-drop.md) as too much work for a quarter of a lease, but this is for eight files' suspects at most |

`fuse/src/pages/pinned/rescue.rs` has it. The node puts a notice in a socket, with the twin and the pages, and then looks for a sweep. The warden counts its sweep in shared memory, and then reads the notices.
So a test either doesn't begin, or is rescued. Both processes can read that socket, so withdrawing a notice is atomic too. A sweep counts until its last sleeping drop has returned.
The node takes rescued pages in before it acts on any read or write of the twin, and from there they are ordinary suspects. All guesses by the clock (`lapses.rs`) are gone.

**The test** pauses the testers until one has a job, and then the node until the page has gone. One page is pinned by a read, and one only stored to. Both syncs must succeed, and the read must arrive.
Its first version passed on `1b11a1a2` too: it looked up the node's process too late, and the test for pins timed out before the pause.
Without that, `1b11a1a2` **lost the read with no error** in both runs that gave a result. So this could be a loss, and not only a false error; we didn't find why its guard was silent. With the rescue, 10 runs of 10 pass.

**What it costs.** About ten system calls for each test, and 16 descriptors for each mount. The sync still fails if the rescue does, which a unit test forces, and the expected failure `sync-fails-after-a-failed-rescue`. That takes a warden with no descriptors left,
a page that is reclaimed and faulted anew within the test, or a warden that stands still for 2 s in the middle of the rescue while its node runs.

## Two other failures of the same full runs

| Test | Cause | Change |
|---|---|---|
| `durability::every_form_of_sync…`: the unsynced file survived | By reading: a killed node is now closed at once, and the node that swept after it committed though it had found no orphan | The sweep commits only if it changed something. The test is unchanged |
| `holdups::a_cold_leaf…`, every time | Its set-up's merge now moves the last leaf, so the test damaged a block that was no longer in use | It finds the leaf after that merge |

The first run, on `69dbec90`, also failed on ruff and `e2e/releases`, which were mended by then. The third passed all 1,723 tests in 1,364 s. Its build took 429 of those, beside other work.
