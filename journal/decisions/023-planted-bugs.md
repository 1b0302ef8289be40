# Checks that can fail

## The problem

A suite that passes says nothing until it has been seen to fail. So an independent check planted 34 bugs in a copy of commit 5b9a391,
and switched them on one at a time. The copy was never committed: no build of Shoal contains any of them.

## What caught each

*Seed* is the first of `shoal-sim`'s seeds, counted from 0, that failed, with assertions on. "None" means that the 1,000 of `./test` all passed.
A blank means that the check wasn't tried. Tests are in `sim/tests/sim` unless another crate is named.

| The bug | Seed | What the simulation saw | A named test that fails |
|---|---|---|---|
| **Flushes** | | | |
| A node commits without flushing | 2 | A search fails a checksum | |
| The journal isn't flushed | 2 | Recovery finds a gap | |
| A commit is answered before it is journalled | 0 | A file has vanished | |
| So is a commit that is sent again | 11 | A sync is refused | |
| A merge isn't flushed | 45 | `stat` fails a checksum | |
| A compaction isn't flushed | 98 | The audit fails a checksum | |
| A checkpoint isn't flushed before the superblock names it | 537 | The checker finds a bad copy | **New:** `one_superblock_is_in_doubt_at_a_time…` |
| The superblocks aren't flushed | None | | **New:** the same |
| A restarted store isn't sent what it lost | 170 | A read fails a checksum | store: `writes_that_a_restart_lost_are_back…` |
| The journal is written only once | | | server: `what_is_kept_twice_loses_nothing…` |
| **Fences** | | | |
| A node isn't fenced at the disks | 117 | A search fails a checksum | `a_fenced_node_that_wakes_cannot_write` |
| A fence isn't saved | None | | store: `the_lead_and_fences_outlast_a_restart…` |
| A fence doesn't wait for a write under way | | | store: `a_fence_waits_for_a_write_under_way` |
| A node is fenced half way through its lease | 50 | A kernel's cache is stale | |
| A node that lost changes rejoins | 26 | A sync vouches for a lost change | `a_commit_that_arrives_after_the_fence…` |
| A node that lost file locks rejoins | None | | e2e: `a_node_that_dies_leaves_or_is_fenced…` |
| **Locks and leases** | | | |
| A write lock is given up before its commit | 0 | The node's own assertion | |
| A lock is given up before the kernel lets go | 1 | A kernel's cache is stale | |
| Locks are granted before recovery ends | 0 | No progress | `the_leader_dies_before_all_locks_are_declared` |
| So are file locks | 269 | Two nodes hold one | |
| A file lock is refused without asking its holder | | | e2e: `a_refusal_waits_for_the_holder…` |
| The cache is trusted past the lease | 21 | A call succeeds on a closed node | `a_fenced_node_gets_no_lease…` |
| The kernel is promised more than the lease | 85 | A kernel's cache is stale | The same |
| A lease counts from its answer | 21 | A call succeeds on a closed node | |
| A lease is renewed without confirming the lead | 25 | A call succeeds on a closed node | **Sharpened:** `a_deposed_leader_serves_no_lease_and_no_snapshot` |
| A snapshot is served without confirming it | None | | The same, as it was |
| **Checksums, merges and searches** | | | |
| A metadata block's checksum is skipped | 14 | A rename meets a malformed block | `file_data_that_looks_like_the_index_block…` |
| A data sector's checksum is skipped | None | | server: `file_data_fails_its_own_file` |
| A merge drops one key in 200 | 0 | The ledger refuses the round | |
| The same, with the ledger switched off | 0 | A file has vanished | |
| A compaction drops one entry in 50 | 0 | It refuses its own output, and never drains | |
| The same, with that comparison switched off | 0 | The ledger doesn't balance | |
| A search resumes one inode too late | 164 | It misses a file | `a_stalled_search_whose_blocks_are_rewritten…` |
| A search resumes one inode too early | 164 | It gives a file twice | The same |

Seven were also given one run each of `shoal bench faults`, with 6 nodes for 30 s as in `./test`. With no bug, that run passed.

| The bug | `wrong_answers` | `lost_synced` | `check_clean` |
|---|---|---|---|
| A node commits without flushing | 6 | 0 | true |
| The journal isn't flushed | 0 | 0 | false |
| A commit is answered before it is journalled | 103 | 258 | false |
| The cache is trusted past the lease | 0 | 1 | true |
| Locks are granted before recovery ends | 11 | 0 | true |
| A node that lost changes rejoins | 29 | 4 | true |
| A node isn't fenced at the disks: **not noticed** | 0 | 0 | true |

## What was missing

- **Nothing noticed unflushed superblocks,** and only one seed in the first 538 an unflushed checkpoint. `the_leader_dies_in_a_checkpoint`
  passed with either: it cuts the store's power only after a successor has flushed. The new test copies the disk just after each superblock
  is written, and cuts the power of each copy in 16 ways.
- **The test named for a deposed leader's lease passed without the confirmation.** The old leader woke to another node's request, and recalled
  the very lock that a wrong lease would have exposed. That request is now held back. Our first guess, that the node shed the lock as idle, was not the cause.
- Five bugs got past 1,000 seeds, and the short run on real processes can miss a fence. The named tests are not redundant.

## Tests that had been changed

Each was compared with what it first meant, by somebody who wrote neither version.

| Test | Verdict |
|---|---|
| `many_mounts_act_as_one_local_directory` | **Was weaker.** It tried again after any unexpected `EPERM`. It now does so only if the call names a directory that another node has given to the caller, once for each such `chown` and node, and after a `stat` of that directory alone. Seeds 1 to 7 needed that once. `a_new_owner_has_a_say` tests the limit's edges |
| `a_damaged_page_loses_the_keys_under_it` | **Was a little weaker.** The page now rightly leaves the tree, and space and ledger were still exact. But nothing showed any more that the pages under it were unchanged. They are read back again |
| `a_bad_sector_fails_only_its_read` | Stricter: the exact error and range, where it had matched two words |
| The live fuzzing's minimum | Stricter: 50 changed messages in each of eight rounds, where it had been 51 in all. A cluster that passes none on fails as a hang |
| `a_directory_is_joint_only_while_nodes_crowd_it` | As strict. It is still the exact sequence. What went was a second recall of a lock already recalled, which e8a4d24 removed on purpose |

**Why the new owner's `EPERM` stays.** The kernel decides it without asking the mount. For a file, `chown` takes the name out of other kernels, so
that the next call looks it up. That would tear a directory from under working directories and mounts. Merely expiring the name
(`FUSE_EXPIRE_ONLY`) doesn't, but as we understand the kernel, a lookup in flight then renews it, so it would only make the refusal rarer. Waiting for
the name to run out is sound, but costs up to a second and needs recalls to say why they come. None of these helps an open descriptor or the
mount's root. It is now among the limits in [promises.md](../../docs/guarantees.md).

**`a_refusal_waits_for_the_holder_to_hear_of_a_close` failed once under load, and the test was wrong.** `SIGSTOP` wakes one thread, and the rest run on
until that one has had a turn. Meanwhile the holder could hear of the close, so the lock was rightly granted at once, and the test looked in vain
for a wait. With the holder's main thread at idle priority, run alternately:

| | Granted at once | Waited |
|---|---|---|
| Close right after the signal | 37 | 27 |
| Close once every thread has stopped | 0 | 63 |

At ordinary priority it didn't happen in 140 tries. The other suspect, that `open` needed a lock from the paused node, never showed, even with
pauses long enough to shed locks. The end-to-end tests now wait for every thread when they pause a process. This one is otherwise unchanged, and still fails if the
holder isn't asked.
