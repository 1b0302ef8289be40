# An independent check of the tests that changed for 0.4.0

A test that is wrong may be replaced only by one as strict, and somebody who didn't write the change must check it. This is that check, for `23ed53b1..7b69e8c2`.
Each test was asked two things: would it still catch its bug, and is any new excuse wider than the manual's promise?

It was done by reading alone. No test was run and no bug was planted, and the patches have been neither built nor run.

## Tests that were weakened

| Test | Change | Verdict | Reason |
|---|---|---|---|
| Twelve trials of a stopped warden, listed below | None in most. But a warden now drops its clean pages as it is stopped ([150](150-a-final-invalidation.md)) | **Blinded.** Patch 1 | Each maps a file read-only, stops the warden, and looks for a stale page. That page has now gone before the leader or the sentinel does anything, so they would pass if neither did its job. Writable mappings still depend on both. The patch loads the page again between the two stops |
| `suspended-and-cut-off`, `mapping-with-no-guard` (K7) | A new pause of 0.2 s, "for the warden to hear of the pages". Both are no longer expected to fail | **Weakened.** Patch 1 | The product was improved, but the timing was changed too. The manual makes no exception for a page that has just been loaded. The patch takes the pause out. If they then fail, that window must be closed or listed |
| `call-fails-after-taking-effect` (F131) | The disk is mended whenever a call has waited for half a second | **Weakened.** Patch 2 | The bug was a failed read *after* the wait for other nodes, and the disk now works by then. The other node's repeated looks also end before the next call. The patch leaves such a call waiting, and makes all seven under one fault, as before. A call that waits can still reach that read only if the disk fails again just then |
| `bench faults`: torn loads | A torn mapped page is loaded again if a write of its own node overlapped | **Too wide.** Patch 3 | One counter serves the whole mount. So a write to any other mapped file excuses the tear, and also excuses `Stored` registers, which such writes never touch. Writes last longest during faults, when a true tear is likeliest. The patch counts for each register |
| `bench faults`: refused mappings | `ENODEV` is excused by the kernel's version, the user and the device | **Slightly too wide.** Patch 3 | The conditions are the manual's, and a refused store must leave no trace. But the device is learnt from the mount, so one that wrongly lacks it is excused, and no test looks at `mappings_refused`. The patch demands 0 in the gate |
| `programs/mock_s3.py` | A proxy's page has lost its `ETag` and `Last-Modified` | **Weakened.** Patch 4 | It makes no difference to the 404 trial, since that answer is sorted by its body. But a proxy that serves a page from a file does send both. With status 200 an upload is then taken to have worked, the read-back finds no object, and `release` fails. No data is lost. With the patch `s3-passing-errors-cost-only-time` should fail, until such a page counts as a passing error for uploads too |
| `copy-by-nfs-drops-tags` (U18) | It exits with 0 if the unit's check refuses Ganesha. It is no longer expected to fail | **Weakened.** Patch 5 | With Ganesha 4.3 it now copies nothing, and any failure of the check passes. The refusal is a true improvement. But with the manual's opt-out the loss remains, and it has left the list of open bugs. The patch demands the refusal's words, and keeps the opt-out as an expected failure |
| `e2e/python::*` | They use the release build | **Weakened.** Patch 6 | They have lost Rust's assertions and overflow checks, as [170](170-the-gate-builds-what-ships.md) admits. The patch builds the package both ways, which costs one more build |

The twelve are `suspended-mapping`, `suspended-through-a-failover`, `suspended-for-too-long`, `stopped-with-no-warden`, `mapping-with-no-warden`, `killed-guards-and-a-failover`, `warden-whose-old-connections-are-dead`, `mapping-on-a-new-mount`, `mapping-before-a-late-warden` and the three `warden-behind-a-firewall*`.
One of them is U9's expected failure. It will probably pass now, though U9 is still there for writable mappings, so it must stay on the list. The scenarios in `e2e/posix/wardens.py` that assert the wait itself are unharmed.

## Tests that leave a doubt

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `sim/fencing.rs`, `keeps_open_files` | A silent node's files must stay until its eviction, unless its connections were reset. At least three inodes stay, where a first version asked for four | As strict, but **the manual promises too much.** Patch 7 | The case with a reset has its old assertion, and three is what the manual promises. But the manual keeps the files "however long that takes", and doesn't say that a reset ends this for a node that is no mount. Only [146](146-keeping-an-absent-nodes-files.md) does |
| The simulation's audit | It evicts every absent node first | Needed, but coarser | A machine without power now keeps its files by design. But a random run no longer notices a node that is listed as absent by mistake. Only the scenarios in `sim/absences.rs` do |
| `python-package-as-users-build-it` (G10) | It imports the gate's package, which is now built by a plain `pip install` | As strict for its promise | The product was mended. But the release profile has lost the link-time optimisation that showed the bug, so the trial would probably pass without the fix |
| `mapped-files-as-tools-see-them` (G16) | Three assertions were replaced by ones about `madvise` and the descriptor's own pages | A fair replacement, but **no fix** | The product is as it was, and the original would still fail. The manual now states the limit, as the bug's report allowed, and the trial holds it to every word |

## Tests that are as strict

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `sim/forfeits.rs`, the trimming | 128 spans for 8 | As strict | The workload was changed after a failure, but what failed was the proof that the case had been reached. The seeds and assertions are the same, and more is left to undo |
| `sim/spread.rs` | The cut comes just after the locks are spread | As strict | An earlier cut now prevents the spreading. It still asserts that the lock server is recovering, and that the read is right |
| The simulation's model | `NotDir` is a reason if the parent is a file | As strict | That is the right answer, and only in that case |
| The simulation's cluster and network | Arrays, losses, and routine ends of stores | As strict | The ends are excused only in pairs. Without losses nothing more is drawn |
| `bench faults`: dead mounts | Before Linux 6.18, `syncfs` doesn't prove that a mount lives | As strict | The manual says that it doesn't reach the mount there. It still vouches for the changes, and nothing differs on later kernels |
| `backup_histories.py`, which is new | Corrections of its model | Sound | The manual says that a new leader with no snapshot may mean a restore. That excuses only an exit code of 1, and never a lost line. Files named `new-*` are never former copies. Not healing a block that was given up changes no assertion |
| The six S3 trials on the merged mock | Other helpers, and the same quirks | As strict | The assertions are the same, and `s3-check-asks-for-each-small-file` has two more |
| Three Ceph trials (G18) | The server is stopped for the copy | As strict | A copy of an image that is being led is rightly refused. The copies still lack a synced file, the former mounts still run, and no assertion has changed |
| `failed-read-loses-a-notice`, its two variants, `notice-while-reads-still-fail` (F121) | The disk is mended if the call waits | Stricter | The kernel is asked as soon as the call returns, and no longer after 8 s |
| `failed-read-leads-to-a-former-parent` | The rename runs on a thread | As strict | The open still races with the disk's recovery |
| `paused-mapper-overwrites-a-program` (F324) | Rewritten, since the store now waits | As strict | It asks the running program for its text, and also checks kills, reads and lost stores |
| `claim-beside-a-surviving-leader`, `store/ceph.rs`, `posix/attributes.py`, the filter's unit tests | More cases | Stricter | An unknown `@` key, which was taken for a tag, must now be refused (G5) |
| The manifest's unit tests, `e2e/tables.rs` | Other bad inputs | As strict | The former dates are now converted, and `@szie` is refused. Both have tests |
| The unit test of `congestion.rs` | Deleted with its module | Replaced | `links.rs` has four tests of the new rule, and `sim/losses.rs` four scenarios |
| `tests/promises` | A new profile, and records are kept | As strict | No judge there has changed. Two exceptions in the list of promises were reworded to fit the new designs |
| The marks of `soak` | Five more | As strict | All are on new trials. None that existed has left the gate |
| All others | Addresses, names of records, shared programs, new traits | As strict | No assertion has changed |

## The 31 lines that left `tests/expected-failures`

| Why | Bugs |
|---|---|
| The product was mended, and the trial is unchanged | F618, U7, F527, F237, F141, D1, G1, G2, G4, G5, G6, G11, G13, G20, G21, G32 |
| The product was mended, and the changed trial is as strict | F121, F142, F324, F907, G3, G7 (two), G10, G12, G14 (two) |
| The product was improved, and the trial was eased too | K7 (two), U18 |
| Only the trial and the manual changed | G16 |

What is left of D1, F142 and K7 has new trials, which are expected to fail. The trials that came from the independent test of 0.3.0 matched their originals at `23ed53b1`, apart from the paths of what they source.

## What was done about it

Patches 1 to 5 and 7 were applied, and the product was mended for the proxy's page. Patch 6 was declined: a second build of the Python package would add over a minute to the gate, and the tests of Python's exit matter most on the build that ships. The same code runs with assertions in every mount's tests.

Without their pause, K7's two trials failed 18 runs of 24, so they are listed as open again.

Four more tests changed after the gate's first run, and a second reader checked them ([146](146-keeping-an-absent-nodes-files.md) has the causes). Each keeps its assertions, and two now also assert that an absent node's files are kept.
