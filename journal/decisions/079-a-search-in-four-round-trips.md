# A search in four round trips

## The problem

On separate machines, at 400,000 files a second, a search took 51 ms at the median and 148 ms at p99. The limit is 100. A round trip there is 2 ms,
and an idle search takes 3, so nearly all of that was waiting. We first had each search count what it does, in all processes (`disk/meter.rs`),
and had the main job report that. Requests that are under way together count as one round trip.

A search for one station, about 100 paths, took **12 round trips in a row, and 264 reads of 1.6 MB**:

- It called the leader four times: for the index, for the files' leaves, and for each level of directories. Each call queued on a thread that was
  70% busy with other nodes' locks.
- It read the index, the inner pages, the files' leaves and the directories' leaves for itself. A node searches once in five seconds, so all it had cached was out of date.

## The counts

The main job by library: 120 nodes on one machine, paced at 60,000 files a second for 15 s, with 50 searches a second and the scan. One run of each.
**The machine was very busy,** with several times as many runnable threads as cores, so trust the counts and not the times.

| A station's paths, after the commit | Round trips in a row: median, p99 | Reads | Read | Messages | p50, p99 of all searches |
|---|---|---|---|---|---|
| "Count a search's round trips…" | 12, 15 | 264 | 1,573 KB | 8.3, of 13 KB | 10.0, 23.2 ms |
| "Have the leader find a search's first matches…" | 4, 6 | 99 | 755 KB | 4.0, of 8 KB | 5.3, 27.1 ms |
| With [digests](080-a-digest-in-front-of-each-leaf.md) and [its own connections](090-connections-for-searches.md) | **4, 6** | 101 | **81 KB** | 6.0, of 9 KB | 3.4, 11.1 ms |

A search for a survey and an instrument went from 12 round trips and 1,208 KB to 4 and 118 KB. The two further messages are the node's question to the disk of who leads.

To imitate a volume far larger than the caches, we wrote about 3 million files, restarted the cluster with 1 MiB for the server's pages and 256 KiB for a node's,
and searched those. A station took 13 round trips (p99 19) and 1,473 KB before, and takes 7 (p99 11) and 142 KB now.

## The options

| Option | Verdict |
|---|---|
| The node keeps doing everything, with better caches | It can't work. What is worth caching is shared by all searches and changes every second, and a node sees one search in 240. Not built |
| The leader resolves whole searches | Two round trips, but every leaf would cross the leader's link, and it would have to judge permissions. Not built |
| Paths in the index | No reads for paths. But a rename would rewrite an entry for each tag, and the index, now 5 bytes a file, would hold each name three times. Not built |
| **The leader does what is shared, and the node reads what is its own** | Chosen |

1. The node sends the tags, and its own unsynced changes to them. The leader finds the first matches, up to 1,024, and names the leaf of each inode (`server/search/matching.rs`).
2. Meanwhile the leader reads the chunks and the roots of runs that are new since the last search, all at once, and once for all searches.
3. The node reads the leaves.
4. The node asks for the directories above them. The leader has their *outlines* cached: name, parent and permissions.

The node still judges every permission itself, by the same code as before. Anything that the leader leaves out, or that fails, the node does the long way.

**The cache of directories is never searched for stale entries.** Each commit says which outlines it alters. The node works that out from the inodes' bytes, so no operation can forget to.
An entry serves a view only if no alteration is later than either of them. We didn't take the simpler rule, to drop everything when any directory moves: one program that renames directories would
make every search cold.

**A cold volume must not become the leader's load.** Only four searches at a time may have it read the main tree. The others get the deepest page that it has cached, and their nodes read on from there.

**A chunk gets a filter of its tags only once it has been looked into often enough to pay for one.** Before, there were none until 500 chunks waited.

## What we got wrong

The first version had the leader confirm its lead by its heartbeat, as a snapshot always had. One beat serves all who wait, but a beat that is under way doesn't count, so that took one or two round trips.
In the simulation, where searches follow one another closely, nearly every search then took five. Now the node asks the disk for the term while it asks the leader for the matches, and believes them only if no later
term had begun. That is no round trip in a row, and no work for the leader.

## Planted bugs

Each was switched on alone, in a copy that was never committed. Tests are in `sim/tests/sim` unless a crate is named.

| The bug | A test that fails |
|---|---|
| The node believes the matches of an earlier term | `matches_from_a_deposed_leaders_cache_are_not_believed`, and two more |
| A snapshot is given without asking who leads | `a_deposed_leader_serves_no_lease_and_no_snapshot` |
| A cached directory is believed though it was altered since | `a_cached_directory_is_not_believed_once_it_has_been_moved_or_closed` |
| A cached directory is used for an older view | `a_stalled_search_gives_no_path_that_is_half_old_and_half_new` |
| The node takes its unsynced inodes after the leader's view, not before | `a_search_sees_its_own_nodes_rename_that_is_committed_while_the_leader_matches` |
| The list of waiting chunks is kept while their number stays the same | None at first. Now `a_chunk_that_takes_the_place_of_another…` |

Two tests in `searches.rs` are about a node that reads the index itself. With the short cut, one no longer got that far, so both now switch it off.

## What it costs, and what is left

- A search takes the server about 0.8 ms of processor time. [Standbys](091-standbys-answer-searches.md) take that over when searches are many.
- The leader's cache of directories takes up to 256 MiB.
- Step 2 grows with the rate of ingest, and is shared by the searches of that moment. It was about a third of the 81 KB: at 2,000 searches a second, each read 54 KB. At the peak, with only 50 a second, it will be most of the bytes.
- **Two tags still take more round trips on a large index.** On separate machines at the peak, before digests, that was 12. One cause: a survey's files come a directory at a time, and reading ahead saw
  only the present one, so each directory waited for another leaf of the instrument. Now the ends of the survey's next lists, which are in its keys, say which leaves to fetch. In a test with 60 such
  bursts that took 74 round trips to 21, for twice the bytes. On 10 million files with 4 MiB of cache the mean went only from 7.6 to 6.6, in one run each, and the later run had a quieter volume.
- A search reads one leaf of each sorted file, and a volume of three billion files has dozens. We have not measured one.
