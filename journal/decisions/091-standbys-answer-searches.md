# Standbys answer searches

## The problem

The aim is 5,000 searches a second at the peak. [The short cut](079-a-search-in-four-round-trips.md) moved work to the leader: on separate machines its search threads then took 3.4 of its 8 cores,
about 0.7 ms a search. It needs those cores for locks.

We hoped for one hot spot, and a profile showed none. Naming the hits' leaves was 27%, system calls 17%, and no function of ours more than 4%. Tuning might have won a third, and the leader would still have been the ceiling.

## The options

| Option | Verdict |
|---|---|
| Under load, send searches the long way | The node then makes more calls to the leader, not fewer. And the leader's share of the work, the waiting chunks and the runs, stays. Not built |
| Each server answers for the shards that it merges | A search's hits are in many shards, so it would ask every server. Not built |
| Standbys read the journal from the disk | They would have to tell a batch that is durable from one that is only written. Not built |
| The leader alone | Measured below. It stays, for up to 500 searches a second |
| **Standbys keep a copy of the leader's state, and run the same code on it** | Chosen, above that |

A standby asks the leader for what is new, and gets the journal's records, and what they do to directories. **Before it answers a search it asks again,** and the question must start after the search arrived.
One question serves all the searches that wait. This is what Raft calls a read index, with the log's tail in the answer. The node's own check of the term covers a standby that follows a deposed leader.

That is one or two more round trips, so standbys rest, and hold nothing, until the searches of one second exceed `leader_searches_per_s`. The leader then sends each node to one of them. They rest again after a quiet minute.
A node whose standby fails goes back to the leader, and stays there for eight leases.

## Measured

The main job by library without the scan: 120 nodes, 60,000 files and 2,000 searches a second, three servers. One run of each, on one very busy machine.

| | The leader's search threads | Each standby's | Round trips in a row: median, p99 | Search p50, p99 |
|---|---|---|---|---|
| The leader alone | 1.57 cores | 0 | 3, 4 | 2.5, 9.4 ms |
| With two standbys | **0.19** | 0.92, 0.90 | 4, 6 | 2.8, 9.8 ms |

What is left on the leader is answering the standbys. Each has one question under way at most, so that is bounded by the round trip, whatever the number of searches.

## Planted bugs

| The bug | A test in `sim/followers.rs` or `sim/paths.rs` that fails |
|---|---|
| A standby answers without asking | `a_standby_knows_of_every_file_and_every_move…`, and one more |
| It makes do with a question that was under way | None at first. Now `a_standby_does_not_make_do_with_a_question…` |
| It takes directories' new outlines, but not the news that old ones are void | None at first. Now `a_cached_directory_is_not_believed…`, which runs on a standby too |
| It takes itself to know all that commits did to directories before it began | None at first. Now `a_standby_that_begins_to_follow_during_a_commit…` |

Half of the random seeds now have standbys answer every search.

## What it costs

- All servers together do about a quarter more for searches, since each standby reads every new chunk and applies every record.
- A standby that follows has a second cache of pages, half the size of the leader's, and a cache of directories.
- A paused standby holds its nodes' searches up for half a lease, once.
- Nodes stay with the standby that they were sent to. One that starts later gets a share only as they reconnect.
- A state of more than 64 MiB doesn't fit a message. The leader would then go on answering searches itself.
