# What can go wrong with a lock server

P2 rests on every [lock server](115-spreading-the-locks.md) as it does on the leader. Its copy of the state is behind for only a moment, and the usual faults seldom fall within that.

## How it is tested
| | |
|---|---|
| Scenarios, in `sim/tests/sim/spread.rs` | With long timeouts, a cut only puts a lock server behind, for as long as the scenario needs |
| Seeds from 2³⁵ | The locks are spread whenever they can be, in stripes of one or four groups. Besides the usual faults, a standby is struck, or cut off from the leader, a node or a store: mostly for a moment, and often just as the locks move |
| `shoal bench faults --helpers --set leader_locks_per_s=0 --set lock_stripe=256` | The same on real processes. It was not given the bugs below |

## Planted bugs
Each was switched on alone, by the author, in a copy that was never committed.

| The bug | Of 60 seeds | A scenario that fails |
|---|---|---|
| A release doesn't wait for its commit | 33 | `a_release_waits…`, and three more |
| A declaration doesn't | 0 | None at first. Now `a_declaration_waits…` |
| A lock server grants before all have declared | 21 | `a_lock_server_grants_nothing_until…` |
| The leader does, on taking the locks back, while a node still uses its old connections | 16 | `the_leader_grants_nothing_until…` |
| A node uses items that lack its own commit | 0 | None at first. Now `items_that_come_with_a_grant…` |
| The leader keeps its filters of names | 2 | None at first. Now `the_leader_trusts_no_filter…` |
| It takes its own table's word for who has a file open | 0 | `a_file_grows_only_once…` |
| A path goes on into another server's directory | 1 | `…a_path_is_one_request_for_each_server…` |
| A name brings a lock on another server's file | 10 | None at first. Now `a_name_brings_no_lock…` |
| A node that only a lock server waits for isn't fenced | Not run | `a_dead_node_is_fenced…` |
| A node doesn't report a lost lock server | Not run | `a_lock_server_that_fails_in_any_way…` |
| A lock server doesn't check that it reaches the disks | Not run | The same |
| Not every node is told of a size when the lock server fails | Not run | None. The locks then move, and the sender says it again |

No test has the sender of a notice die while the lock server is being asked, or a replaced lock server refuse an inode number that was given out after its time.
