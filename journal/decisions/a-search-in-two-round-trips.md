# A search in two round trips

## The problem, and how we knew

On separate machines search p99 was 335 ms on a billion files, and 846 on 3.5 billion. The limit is 100. On 20 million files a station took 6.1 to 6.3 round trips in a row, and 114 to 120 reads.
One or two of those trips crossed the leader's full link, and each round of reads waited for the slowest store of the moment.

The least is one round trip to a server that has everything in memory, and one more unless a lease proves that server up to date.

## Being up to date

| Option | Verdict |
|---|---|
| Ask the leader for each search | As it was, and still the fallback |
| Push each commit before acknowledging it, and give the standby a lease | One round trip. But a paused standby stalls every sync for a lease, and a new leader must wait it out too. Not built |
| **Push each batch before writing it, and ask the first store how far the journal goes** | Chosen |

The leader already tells that store of each batch before it acknowledges it. The answer has the term too, so the node no longer asks for that. The question overlaps with the index's reads.
A store that restarts forgets, so its word counts only for the start that the leader knew. After 20 ms with no answer the standby asks the leader, and the second disk for the term.

## Paths

- **The standby returns the outlines** of the hits and of their directories. The leader doesn't, to spare its link.
- **It pins pages.** By reckoning, three billion files have a gigabyte of pages just above the leaves, each wanted every 20 s. No cache keeps those.
- **Nodes hand it their chunks and digests.** Every search needs every new chunk, so otherwise one slow store delays them all. Pointers carry checksums, so nothing is trusted.
- **Lost packets are sent again after 20 ms,** not 200, on the connections of searches. That is by reasoning: **its gain wasn't measured.**

## Measured

`bench/search-latency`: 240 library nodes at 300,000 files a second for 16 s, on a fill of 20 million, with six stores, on 32 idle cores, without link-time optimisation. No answer was wrong.
The switches are in `6cfa77e5`. **Each row is one run unless it shows more, and none is the old build:** its alternate runs failed for lack of the script.
These runs are mostly warm-up, and from before the second mistake below was mended. About 4% of their searches went to the leader.

| With round trips of 2 ms | p50, ms | p99, ms | A station's round trips | Its reads |
|---|---|---|---|---|
| All | 24.5, 15.7, 16.8 | **165**, 78, 83 | 3.8 | 53 to 59 |
| Asking the leader | 21.8 | 88 | 4.8 | 54 |
| No pins, and nothing handed over | 22.1 | 90; AND 151 | 5.6 | 157 |
| Few leaves pinned and no old directory cached, as on a vast volume | 19.3 | 87 | 4.1 | 121 |
| One store 50 ms slower | **117** | 443 | 5.3 | 104 |
| All, on loopback | 6.5 | **44** | 4.2 | 66 |

Once warm, at 20,000 files a second on four cores, a search made 1 to 3 reads, and 77 to 97% made none. In the simulation it takes two round trips and no read.
On separate machines, with 240 mounts on a young volume, four runs had p50 of 8 to 12 ms, and p99 of 44, 55, **190 and 208** ms. In the last two, syncs stalled in the same seconds. Before, on other machines, p50 was 38 to 47.

## The covering index lost

`6cfa77e5` has its upkeep behind a switch: beside each posting, one with the file's outline in its key, rewritten whenever that changes. Its reading wasn't built, and that encoding is wasteful, so this is an upper bound. One run each, on loopback:

| | Nodes' cores | Servers' | Stores' | Sync p99 |
|---|---|---|---|---|
| Without | 13.8 | 5.3 | 2.7 | 249 ms |
| With | 15.6 | 7.3 | 3.5 | 508 ms |

It would save nothing for new files. For old ones it saves one round of three: the index's leaves and the directories would still be read from every store. Renames and `chmod` weren't timed. A user's `shoal tags` stays slow.

## What we got wrong

- We counted a search's reads of files, and forgot that its hundred files have a hundred cold directories.
- Fresh merges queued behind the warm-up of the whole volume, for seconds at each level. They now have a queue of their own.
- A replaced tree went on being fetched. With retags all over a vast volume, that could never have caught up.

## Planted bugs

| The bug | A test in `sim/followers.rs` that fails |
|---|---|
| The standby doesn't wait for what the store has told of | `a_standby_knows_of_every_file…`, and seven more |
| It believes a store that has restarted | `a_first_store_that_has_restarted…` |
| It applies a batch that isn't durable | `a_standby_that_begins_to_follow_during_a_commit…` |
| It confirms the term on the leader's word | `a_standby_that_follows_a_deposed_leader…` |
| It confirms the term though the store has a later one | At first none, since a standby drops its copy within a moment of the new term. `a_standby_that_the_first_store_tells_of_a_later_term…` stretches that moment, by cutting it off from the second store |
| It drops what nodes hand it | `no_sync_waits_for_a_standby_and_no_search…` |

## What it costs, and what is left

- Up to 3 GiB of a standby's memory; 340 MiB for 20 million files. In the runs above its link carried 33 MB/s, against 18 with no pins.
- The pins are lost with each change of leader. Warming 20 million files took 8 s.
- **Old files of a vast volume take three rounds of reads from all stores,** and an AND more. Three billion weren't measured here.
- Leaves that have no digest aren't pinned. Those are in middle levels, and among random names.
- On Ceph the standby still asks the leader.
