# The main job, and how its answers are checked

## The problem

Shoal is for an archive that many machines fill at once while people search it. A benchmark that only
created files would reward a design that puts off its merging and indexing for ever, and one that
didn't check its answers would reward an index that drops tags. So there is one job that does all of it
together, `shoal bench ingest`, and its definition doesn't change.

- **Writers.** Each node creates, writes, tags and closes files, and syncs once a second. 95% go into
  directories of its own, 1,000 files each, under 2,000 shared surveys (Zipf); 5% go into 100 directories
  that all nodes write (Zipf). For every 100 files, one earlier file of any node is retagged or deleted.
- **Contents** are incompressible: 0 to 128 bytes in 95% of files, 4 KiB in the rest.
- **Tags**, 3⅓ a file: `survey`, `instrument` (50 values, Zipf), `station` (about 100 files, from many
  nodes), and on every third file a unique `cast`.
- **Searchers** ask for paths 50 times a second: nine in ten for a station, one in ten for a survey AND an
  instrument, up to 1,000. One more scans the busiest survey without a break.

**The target** is 400,000 durable files a second through 240 mounts for 300 s, with the backlog flat,
search p99 under 100 ms, sync p99 under 250 ms, and no wrong answer.

That is 120 million files, on a machine that the benchmark shares with the whole cluster. Checking every
answer must cost no more than about 2 µs, and next to no memory, for each file.

## Options

These were weighed on paper. Only the choices were built.

**Knowing the right answer.**

| | Cost at 120 million files | |
|---|---|---|
| Keep a second index in the benchmark | 400 million entries, 3.2 GB at 8 bytes each, and a shared structure on every writer's path | It would compete with what it measures |
| Log everything and check afterwards | The same bytes through a pipe or the disk | A wrong answer shows only when the run is over |
| Check a sample of searches | Little | A race that drops one file in a million goes unseen |
| **Make each file a function of (seed, writer, serial number)** | Six counters a writer, and a note of each changed file | Every distribution must be able to run backwards |

Running backwards shaped three things. A writer's shared files are evenly spaced, not drawn, so that
they can be counted. Their directories are dealt from a shuffled deck in Zipf's proportions, which knows
when each comes up. And a station takes one file from each of 100 writers in turn. If writers drift
apart, the newest stations are only partly written, which makes a search cheaper: `hits_per_search` shows by how much.

**Two changes to one file.** If two nodes retag one file, the right answer depends on an order that only
the file system knows. The benchmark could accept either for ever after, which weakens the check; or claim
files in a shared table, which takes memory for every file. Instead each writer may change a different
stride of every writer's files, and changes none twice. It still picks uniformly over all nodes and all
ages, unsynced files included. The cost: this job never adds, removes and adds one tag again. Other tests must.

**Telling the checker of a sync.** Messages would arrive a little late, and just after a sync is when a
search is likeliest to miss a file. So the counters are in shared memory, and a searcher copies them just
before it asks.

## How an answer is checked

A writer posts how many files and changes it has *begun*, *done* and *synced*. A search comes with two
copies of these: what was synced before it started, with all that its own node had done; and what was begun
when it ended. It must hold every file that matches in both, and none that matches in neither; each once,
under exactly its path. With a limit it must hold just that many, or else be complete. An answer cut
short by the retry error may lack files, but is held to the rest. Scans are checked in the same way.

Ten times a second a node reads another's file, half the time one just closed, and must see all that any
node had *done*. When everything is synced there are 2,000 more reads, half of them of changed files, and
200 more searches. Last, the offline checker must count exactly the files, directories and tags that the
writers left. Any error from a write, sync or read ends the run.

The check can fail: unit tests spoil a right answer in each way, and an end-to-end test removes tags
behind a run's back.

## What keeps the figures honest

- A file counts when a sync that began after it was closed returns within the window. So each node's last
  half second, on average, is written but not counted.
- Searches follow a timetable, each on its own thread, and are timed from when they were due, retries
  included. A stall delays every search in it, not one. Judging happens in another process.
- Half the searches are for a file just synced, and half for any file, of earlier runs on the volume too.
  Each run has its own top directory and tag values, so one seed can be used again.
- Station names are scrambled. In series they would let the index skip sorted files by their bounds.
- Bytes written are counted by the stores. They include the journal, merges and compactions up to the
  last sync, but not the merging of what is then still waiting.

## What it costs

With a node that does nothing, 4 nodes of 2 writers made 34 to 35 million files in 3 s, at 0.68 to 0.71 µs
of CPU a file over three runs, in 5 MiB a process. (The audit then called all of its 2,200 answers wrong.)
The judge holds a scan's hits, 8 bytes each, until it has checked them.

A run that is spread over machines shares no memory between them. At first each machine changed only its own
nodes' files and required only those in an answer. [Entry 74](074-one-job-on-many-machines.md) made it the same job everywhere.
