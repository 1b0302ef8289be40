# Searches away from a busy leader

## The problem

On separate machines at the peak, a search took 68 ms at the median and 389 at p99, in about six round trips. A round trip took 2.5 ms between any two machines, but 8 to 11 to or from the leader.
A search paid that for its two calls, and again for each level of pages that the leader read for it. [Standbys](091-standbys-answer-searches.md) could have answered, but were called in only by 500 searches a second.

## What we chose

**Standbys answer any search while the leader takes 100 commits a second** (`leader_commits_per_s`). Commits are in the state that searches read anyway, they rise with the traffic of locks, and each is a chunk and a run
that whoever answers must read. What is left of the leader is the standby's one question, or two if one was under way. The call for directories names its view, and so needs none.

| Option | Verdict |
|---|---|
| Standbys always answer | An idle cluster would pay a round trip for nothing |
| Measure the leader's round trip | The true cause, but noisy, and it would improve as soon as the searches left |
| **Count commits** | Chosen |

**Servers keep the upper pages cached** (`server/search/upper.rs`). A standby doesn't share the merges' cache, and each merge replaces a shard's root. A search now starts fetching the inner pages
of whatever was published since the last one, and doesn't wait. The level just above the leaves is fetched only if it has at most 128 pages: on three billion files all of it would be about a gigabyte.
In the simulation, a file in deep, cold trees took 6 to 9 round trips, and takes 4 or 5. These reads are not counted in any search's cost.

## The other places where a search waited

| Where | Now |
|---|---|
| The node's question of who leads went by its ordinary connection to the first disk, behind its commits' writes | It goes by the one for searches |
| A node's first search shared its thread with a TLS handshake for each store. In a run of 5,000 searches by 240 nodes, one search in 20 is a first | They come at a random moment within the next lease |
| A file that the searching node had made and not yet committed took a second call, for the directories above its own | One call. Messages for a search went from 6.3 to 6.0 |
| Only four searches at a time could have a server read the main tree | Sixteen |
| A store's reads | They wait for no write or flush: cached ones are answered at once, and the rest have threads of their own. Unchanged |
| The node's own commit | Only after it has moved a directory or the like. None in the main job |

## Processor time

We hoped for a fifth, from opening each sorted file once rather than twice, and from a chunk's filter that takes one probe rather than a binary search. We got **4%**: 1,155 and 1,213 µs a search before, 1,133 and 1,137 after,
run alternately on a very busy machine, at 1,000 searches a second. That volume had a fraction of the peak's chunks and sorted files. The profile is flat: system calls 31%, naming the hits' leaves 14%, decoding lists 8%.

A search's chunks now join it after its sorted files are opened. With a planted bug that drops them, `a_chunk_that_takes_the_place_of_another…` and `a_standby_knows_of_every_file…` fail.

## What is left

- **None of this is measured on separate machines.** With standbys answering and 32 MiB of cache for 40 million files, a station took 6 round trips (p99 9) and an AND 6 (p99 14). With two of those through the leader, that would be about 35 and 50 ms.
- A standby that is paused or cut off holds its nodes' searches up for half a lease, once. That now applies under any heavy ingest.
- **Overload still means waiting.** The queue of a busy search thread is in its sockets, where it can't be counted. After half a lease a node takes its calls to the leader, which spreads the trouble.
- The leader takes no share of many searches, even when it is idle.
