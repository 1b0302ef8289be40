# What can go wrong with a helping server

## The problem

A helping server writes the main tree and the index, so its failures can cost more than a node's. [The promise](../../docs/internals/promises.md#a-helping-server-costs-seconds-and-never-a-block)
is that they cost seconds, and never a block. The usual seeds of the simulation seldom strike within a job's few milliseconds, and no fault of a machine makes a server return a wrong result.

## How it is tested

| | |
|---|---|
| Scenarios, in `sim/tests/sim/helpers.rs` | Each aims at one case, and proves by counters that it came about. A server is killed, paused or loses power at each of a job's first ten sends |
| The setting `test_misdeed` | The real server spoils its real job or product, in one of nine ways. A fake server would have been a second implementation of the protocol. The price is 82 lines that ship, and do nothing by default |
| Seeds from 2³⁷ | Tiny shards, two to four servers, misdeeds, and a fault that waits for a job to begin |
| `shoal bench faults --helpers` | The same on real processes. It was not given the bugs below |

## Planted bugs

As in [23](023-planted-bugs.md), an independent check planted 23 bugs in a copy that was never committed, and switched them on one at a time. Each but the last met the scenarios and the first 100 of those seeds.
*Seeds* is how many of the 100 failed. They go another way after any change to the code, so the counts are only a guide.

| The bug | Seeds | A scenario that fails |
|---|---|---|
| **A wrong result is published** | | |
| The journal doesn't check a merge's ledger | 21 | `nothing_that_a_helping_server_gets_wrong…` |
| A stale merge is accepted | 0 | The same: it was given 1,935 jobs, and none was refused |
| A stale slice is accepted | 0 | The same |
| A slice's count isn't checked | 15 | The same |
| A merge isn't read back | 17 | The same |
| A slice isn't read back | 9 | The same |
| Space outside the grant is accepted | 19 | The same, and `…whose_work_is_not_used…` |
| A merge may free a block that its job uses | 0, then 8 | **None at first.** Now the same, by the new misdeed `frees_run` |
| Its word is taken for what is damaged | 19 | The same, by the **new** misdeed `false_damage` |
| The catalog accepts a merge of a shard that has changed | 0 | None. format: `a_merge_is_refused_if_its_shard_has_changed…` |
| **Space and flushes** | | |
| A dismissed server's grant is reused with no fence | 1 | `a_dismissed_server_that_wakes…`: a file's data is overwritten |
| It uses a product's space again | 95 | Eleven of the fifteen |
| It answers before it has flushed | 7 | `what_a_helping_server_has_returned_survives_a_blackout` |
| The leader doesn't record how far its disks had come | 0 | `a_disk_that_lacks_only_what_a_helping_server_wrote…` |
| One whose work wasn't used keeps its place | 0 | `…whose_work_is_not_used_is_dismissed_too` |
| Those of an earlier leader are never closed | 0 | `…takes_the_lead_in_the_middle_of_a_job…` |
| It keeps its space on a full volume | 0 | `a_nearly_full_volume_takes_its_space_back…` |
| **Waiting** | | |
| A job has no time limit | 0 | `…is_cut_off_at_work…`, `nothing_that…gets_wrong…` |
| Silence has no time limit | 0 | `…works_on_a_disk_that_is_added…` by the way. **New:** `an_idle_helping_server_that_falls_silent…` |
| **Shards** | | |
| A run is freed once any shard has passed it | 91 | Twelve of the fifteen |
| A read under a lock includes a run from before its shard's merge point | 4 | `a_run_that_is_kept_for_a_slow_shard…` |
| So does a search's read of paths | 0 of 300 | None: see below |
| So does the scan that rebuilds the index or the free tree | | The trees' model test doesn't fail: see below |

## What we learned

- **Seeds miss much, above all what only costs time or space.** Their faults end, and the audit waits minutes. Nine bugs that a named test catches got past all 100, so the scenarios are not redundant.
- **One check hid behind another.** The only misdeed that freed a live block freed a shard's root, which the journal refuses too. The leader's check that no run of the job is freed had never run.
- **No test had a server report damage.** Believing it would let one server's bad cable, or a bug, give up a shard's keys.
- **The last two bugs give no wrong answer.** Runs are freed oldest first, so a reader that has *all* the runs from some commit on finds each key's newest change, merged or not. The leader's lists are of that kind.
  A node's are not: it remembers its own runs and those of its locks, and never hears of later ones that are merged already. That is the reader which needs the merge point, and its scenario fails.

## What reading the code found

The same check found a leak that no test had met. A run is kept while one of its ranges overlaps damaged keys, and a node made one range of all the names that it added under one lock.
So with one bad leaf in a directory, every commit with names on both sides of it was kept: 20 of 20 in `no_run_is_kept_for_changes_on_either_side_of_the_damage`.
Kept runs slow no writer, so nothing bounded their space, or the leader's memory. A node now ends its ranges at damage, as it does at a shard's border, and none of the 20 is kept.

It still happens if a node hasn't heard of the damage, or if a commit's ranges are too many to send even with one between each pair of borders.

## Later: no misdeeds in a release

`test_misdeed` now exists only in builds with assertions, which the tests use anyway. A Cargo feature wouldn't do: the simulation needs it, and building the workspace would then turn it on for `shoal` too.
The price is that the profile `misdeeds` runs on the development build, and that a simulation built with `--release` has no misdeeds.
