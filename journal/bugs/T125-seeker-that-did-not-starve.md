# T125: the test of a starved seek failed once

**How it showed.** On a busy machine, `a_starved_seek_shows_no_end_that_a_paused_follower_lacks` failed once at its precondition. The seeker had run, though a hog of higher priority was to keep its processor. No wrong answer was seen.

**Cause.** Not found. There is no log, and it didn't happen again.

| Guess | What we saw |
|---|---|
| Its own node or warden lent it priority | By reading, those lend only to setters and to readers of pages, and it is neither |
| Two tests shared the processor | Two copies were put on one, and passed 24 rounds of 24 |
| The hog slept, as at a page fault | It never did in those rounds, nor did such a loop in four minutes |
| The hog's 30 s ran out | It needs 2.1 s. Not ruled out, on a stalled disk |
| Another test's node lent it priority, by the number of a reader that had ended | Not ruled out: the tests share 32,768 numbers |

**Change.** Nothing promises that a thread starves, so the test no longer fails for one round in which it didn't. It checks that round's answer like any other, and then sets the race up again, three times at most.
It passes only once a round has starved, and any wrong answer fails it at once. Its timing is as it was.

**Checked.** With the wait in `Seekers::before_raising` taken out, it fails. With a first hog that stops early, it passes in its second round.
