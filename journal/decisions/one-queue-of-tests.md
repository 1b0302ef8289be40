# One build, and one queue of tests that share nothing

## The problem

Two changes in a row were refused because a few of 1,400 tests failed, and a fresh clone of `96f414a` failed too. The last refused run took 3,814 s, of which the trials took 1,378.

- It built four times: the release with fat LTO, the tests, the tests again with Ceph, and the Python package.
- The programs of tests ran one after another, eleven threads each, and each ended with a tail of one slow test. Some thirty trials then ran in four lanes or alone.
- The 350 e2e tests were threads of one process. They shared the mount table, the process table, `/dev/shm` and all cores, and seven modules pinned real-time hogs to "the last core", which was the same for all.
  One `pgrep` could wait for another test's paused node ([T602](../bugs/T602-tests-that-stood-still-together.md)).
- A failure took its cluster's logs with it.

## What was chosen

`./test` builds once and installs meanwhile. Then [one queue](../../tests/gate/schedule.py) runs each linter, Rust test and trial as a process of its own, longest first, pinned to cores that nothing else has. Each test is under `tests/isolated`, with an ext4 of its own.

| Option | |
|---|---|
| cargo-nextest | It has priorities and `threads-required`, but counts slots and doesn't hand out cores, so hogs would still meet. It knows no trials, which would need a second queue or a Rust program to wrap them. Where it is absent it must be compiled first. Not built |
| All tests on all cores, a third as many as there are cores | What we had. A test's time depends on its neighbours |
| One core each | All but three of 677 tests and trials passed so (see below), and it is the cheapest. But two threads never run at once, so a test of a race would pass with its bug |
| Three cores for most, four for the busy | By the measured times, 32,100 core-seconds: 17 minutes before the build is counted |
| **Chosen:** two for most, one for sleepers, up to six for a few | 27,400 core-seconds by the same times, 14.6 minutes |
| Let short tests overtake one that waits for cores | Played on the table's times, strict order ends 2 to 3% after a perfect packing. Not worth the code |

All of these times were taken on a machine with a load of 50 to 100, most of them with two tests to a core, so they are too long. A full run's `./test --save-times` replaces them.
The build costs 2,750 s of processor time from nothing. The Python package has a target directory of its own, so that it builds beside the rest and not after it. It is now optimised throughout.

## How the cores were chosen

Each test ran once with few cores, with its time on the clock and on the processors recorded. Those that pin or starve a thread got two, as did those of Ceph. Those that had run alone, the suites and the long races got three, and the rest one core, shared with another test.

**Wrong guess: that most would need two or three to pass.** Of the 677 on a shared core, three failed. `posix::queries` ran out of time, as it had in the refused run. `read-into-own-mapping` met a mistake in the new `common.sh`, which spared a directory that the trial meant to remove.
In `copy-beside-a-fault` a process that loads a mapped byte died, with nothing in any log. That was not traced here, and may be a true bug.
So a test with two cores of its own is far from its limits. The 91 longest sleepers used 140 s of processor time in 1,740 s; most of those keep one core.

**Is it as strict?** The trials marked `race` measure that, since their bugs are open and they can pass by luck. With two cores each, on the tests' build, 51 of 60 showed their bug. In the refused run, on 32 shared cores and the release build, 10 missed theirs.
Eight of the nine misses were run again with six cores. Seven missed again. `watch-beside-replacing` showed its bug, and so gets four. Each ran once, so this would find only a large loss. Tests whose bugs are fixed were not run on builds that have them.

## Every test that moved or changed

No test's limits, timing or workload changed here, and none was removed. Tests that were themselves mended have entries of their own.

| Which | What changed |
|---|---|
| All Rust tests | Each is a process, in namespaces of its own, with no network beyond loopback. A hang ends after 900 s |
| e2e tests of faults | Their ext4 is now theirs alone. It is the same kind as before, whose flush was measured against an idle disk's in [T306](../bugs/T306-trials-on-a-slow-disk.md). The other e2e tests have a `/dev/shm` each |
| Tests of Ceph | A new Ceph for each test, not for each program. That costs about 18 s each, and they no longer take turns |
| Property tests | They drew a new seed in each run. Now it is 1, and new in the soak. `SHOAL_SEED` is set likewise |
| Trials | They run on the tests' build, with assertions, and in the soak on the release build. The tests' build unwinds, where a panic would end one task and go unseen, so `shoal` now aborts at a panic in every build |
| Trials that had eight cores, or the machine | They have two to six cores that nothing else uses |
| Trials marked `race` in `tests/expected-failures` | Only in the soak, unchanged. They passed on either outcome, so could not refuse anything but a hang or an exit of 2. A fix takes the mark off, which brings the trial back |
| Trials that name `$RELEASES/COMMIT` | Only in the soak, since a clone may lack the history |
| The check of the promises, and the simulation with new seeds | They ran only by hand. The soak runs them |
| Clippy | Once, since there is one binary |
| Ruff | New, with its default rules but four that only rearrange code. `ruff.toml` lists the files of `96f414a`, so it needs no history |

## What namespaces don't separate

- **Numbers of FUSE connections.** `tests/isolated` ended by aborting each connection that one of its processes held. But a number is free once its mount has gone, even while a stopped daemon holds the device, and then it may be another test's.
  It now kills first, and aborts only if something is still there after five seconds. Found by reading.
- **`/var/lib/shoal-*`.** A run left 219 notes there, shared by all tests and by later runs. Each test now has an overlay.
- **Loop devices.** The kernel makes more as needed. Tests detach only what they still hold, and nothing asks a neighbour's device about its file.
- **`sync` with no argument, and `/proc/sys`.** No test or trial uses them.
- **Real-time hogs** stay on their test's cores, since each picks from `sched_getaffinity`. They can still delay a kernel worker that is bound to such a core.
- **Memory.** No test starts while less than a third is free, unless it would run alone.

## What it costs

- A server sizes its thread pools by the cores that it sees, so tests no longer run one with a dozen threads. The soak's check of the promises has eight cores.
- A mount polls for its next request only on a machine with a core to spare, which a full run never is.
- A bug that only the release build has, with its LTO and no assertions, waits for the soak.
- Isolation takes about 0.3 s a test.

## Full runs

| Commit | Cores | Build | In all | Outcome |
|---|---|---|---|---|
| `5d0cea47` | 24, on a machine that was busy | 439 s | 1,681 s | 1,534 passed. One scenario failed, [for a cause that is mended](checks-of-the-redesigns.md) |
| `a4396748` | 32, with nothing else running | 228 s | 1,124 s | All 1,547 passed |

Both were from fresh clones, on a machine that had Debian's packages and the crates already. `./test --soak` has not yet been run as a whole.
On `a4396748` the ten trials of earlier releases passed once, with real builds of all three. Eighteen trials of this release's fixes passed five times each.
