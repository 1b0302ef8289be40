# A path in one request

## The problem

The main job retags or deletes one file for every hundred that it writes, and that took two fifths of all processor time. We guessed at the reasons
in [38](038-round-trips-and-wake-ups.md). This time we counted first. `shoal bench ingest` now reports each kind of step's waits (`steps`), and the leader's requests, grants,
recalls, releases and forced commits (`per_1000_files`). The difference from a run with `--change-percent 0` is what the changes cost.

A change by library was a lookup of each of three names, each with a lock on the name and another on what it led to. Whoever came next
had to recall those locks, though nobody had wanted them for more than a moment.

## The choices

| | Why not, or what it costs |
|---|---|
| Send the change to the leader | The leader would write items, and need a log of its own |
| Check the ancestors by a version, as a search does | Versions hold only commits, and we promise that another node's unsynced rename is seen too |
| **The leader follows the path, and locks only its end** | Its reads are on the leader's threads. They already were |

The leader's table tells it when a commit is the whole truth: a name that nobody holds exclusively has no uncommitted change. It reads such a name with no lock. For any other it takes
the lock as usual, which has the holder commit. So each name is true at some moment during the call, and those moments are in order, which is all that a path means on one machine.
The node keeps nothing of those names. A path that comes up again at once is locked name by name, and is then free.

## The counts

48 library nodes, paced at 150,000 files a second for 20 s, with no searches. The machine was very busy with other work, so times say little; the counts repeated to within
a few percent. Each figure is for one change, half of which are deletions.

| | Before | With this | And [giving back sooner](092-giving-back-sooner.md) |
|---|---|---|---|
| Requests | 3.3 that read, and others that weren't counted | 1.1 | 1.1 |
| The caller's waits in a row | Not counted | 1.24 | 1.04 |
| Grants | 5.0 | 1.9 | 1.7 |
| Recalls | 2.3 | 1.1 | 0.64 |
| Forced commits | 0.11 | 0.08 | 0.08 |
| Reads of the store, merging included | 2.2 | 1.7 | 1.6, of 10 KiB together |
| Processor time for a *file*, with changes and without | 41.0 and 24.6 µs: **1.67** | 36.6 and 26.2: 1.40 | 31.4 and 22.7: **1.38** |

The last column also has the work on shared directories that was done meanwhile. A later build, with other work on merging and on the leader's threads, had the same counts and took 35.2 and 24.5 µs.
In the last column's runs a new file in a shared directory waited 0.15 times, a new directory twice, and a read of another node's file once.

**The aim of 1.25 is missed.** In a profile of the middle column nearly half of the difference was the kernel, mostly waking threads, and no function of ours had more than 2%. A change still wakes the leader, the store,
the leader again, the node and its caller.

Two other aims are missed too. With one change for every two files, all of them to old files, the servers spent 280 µs for each change and its two files, merging included. At 200,000 retags a second
that would be 56 cores. And a read of a file that has just been written has to wait for its writer's commit, so its p99 can hardly be less than a sync's. Only answering from the writer's memory would avoid that, and
another node would then have read what a crash can still lose.

## Planted bugs

Each was switched on alone, in a copy that was never committed. The tests are in `sim/tests/sim/walks.rs`, and 200 seeds follow paths under faults.

| The bug | A test that fails |
|---|---|
| A name is read though another node holds it exclusively | `a_path_shows_a_rename_that_another_node_has_not_committed` |
| A name is read though the asker holds it so | `a_path_shows_a_rename_that_its_own_node_has_not_committed` |
| A new leader reads names before all locks are declared | `a_new_leader_follows_no_path_until_it_knows_who_holds_what` |
| An answer is believed after the lease | None |
| The same, and a node also asks without a lease | `a_leader_that_has_been_replaced_is_not_believed_about_a_path` |

Either check of the lease is enough. A leader that was current when the call began gives an answer that was true during the call, however late it comes. We keep both.
