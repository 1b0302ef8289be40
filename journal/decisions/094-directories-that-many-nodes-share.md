# Directories that many nodes share

## The problem, and how we knew

A file in a directory that other nodes write too must cost one round trip if nobody can foresee its name
([34](034-one-directory-for-all.md)), and needn't cost any if its name is one of a series. We counted what it did cost. With random names in 2,000 directories, by
full path through mounts, a file took 2.5 requests and a recall, and one in 18 forced a commit. In one directory it took one request and nothing else.

So the names were not the trouble. The directories were:

- **Most shared directories are only lightly shared.** A directory was *busy* only while two nodes queued for it at the same moment ([05](005-busy-directories.md)). Otherwise its
  inode went from writer to writer, with a commit for each turn and a recall from all who had passed through. One that did become busy soon went quiet, which recalled every holder again.
- **A node forgot the way there.** The lock on a directory's name was dropped as idle, however long the directory itself was kept.
- **It read for what the leader had at hand:** its own stamp, on the first visit; the gap that a series goes into, on the third; and both again whenever its cache was emptied.
- **A joint grant named a run for every other node's stamp,** which its holder can't read.
- **A visitor cost the owner its names.** A deletion could make a node's own directory busy. The owner then gave up every name on that side, and with random names had to ask for each.

## The options

| For a lightly shared directory | Verdict |
|---|---|
| Keep every busy directory so for 30 s | It never starts for one where nodes seldom meet, and two nodes that once collided see inexact times for half a minute |
| Make it busy whenever a second node changes it | Two people who take turns would no longer see what a local disk shows |
| Let the kernel keep a busy directory's attributes for one tick | It would save a `GETATTR` for each file, but a `stat` could then miss a change |
| **Count the writers.** It is busy while five different nodes have changed it within nine seconds | Chosen (`server/locks/table/writers.rs`) |

Only the last was built. Handing over is cheap among few and dear among many, so the number of writers is the thing to measure. Setting the directory's times or mode starts the count afresh, so
that whoever finishes a copy sees what it has set.

The rest had one obvious remedy each. The name of a directory that is kept is kept too. The leader sends the node's stamp with the inode, and the gap with a series. Those few items outlive an emptying of the cache.
A name like one that the node made in *any* shared directory starts a series at once. And a mount's call that has to wait no longer wakes a thread only to go back to sleep (`fuse/requests/parked.rs`).

## The counts

32 nodes, paced, 15 s, no retags or searches; one run each. *Before* already has the request that follows a whole path. *After* is "Keep a directory busy while many nodes take turns…" alone. For 1,000 files:

| | | Requests | Recalls | Forced commits | Waits for a shared file |
|---|---|---|---|---|---|
| Main job, library, 40,000/s | Before | 27.7 | 11.2 | 3.0 | 0.70 |
| | After | 22.7 | 3.9 | 0.3 | 0.47 |
| Main job, mount, 8,000/s | Before | 76.7 | 90.4 | 7.8 | |
| | After | 56.0 | 49.8 | 1.4 | |
| The same, random names and full paths | Before | 137 | 85.9 | 8.8 | |
| | After | 94.4 | 46.7 | 1.3 | |
| 2,000 directories, library, 10,000/s | Before | 1,143 | 303 | 42.5 | 1.16 |
| | After | 1,091 | 68.0 | 8.5 | 1.08 |
| 2,000 directories, mount, 5,000/s | Before | 2,490 | 1,035 | 56.3 | |
| | After | 1,889 | 430 | 15.2 | |

With all that had landed by "Give back many locks in one message…", the first row became 16.8 requests, 2.0 recalls, 0.3 commits and 0.40 waits. Nearly all of those are first visits: over 45 s
they were 7.6, 0.8, 0.1 and 0.15, where a job with no shared files has 2.1 requests and 0.1 recalls.

The machine was very busy, so processor time is only a rough guide. For a file of the main job by library, in all processes, it went from 53 to 41 µs, against 30 with no shared files, and was 35 over 45 s.

Visitors showed only once retags and deletions were back in. The main job by mount, 8,000 files a second, with and without `--random-names --full-paths` side by side:

| | Requests for 1,000 files: tidy, random | µs for a file: tidy, random | Ratio |
|---|---|---|---|
| Before (one after the other) | 124, 308 | 328, 393 | 83% |
| With the changes above | 63, 189 | 293, 354 | 83% |
| The owner gives up only the name that is wanted | 64, 120 | 273, 307 | 89% |

A shared file under a random name accounts for 50 of those requests.

## The guessers stay

We expected to remove them, and switched each off in a copy. Library, 32 nodes, one run each:

| | | Requests for 1,000 files | Waits for a shared file | µs for a file |
|---|---|---|---|---|
| Main job, with retags | Series | 29.3 | 0.34 | 48 |
| | None | 69.8 | 1.14 | 59 |
| `<number>.<node>` in one directory | Counters | 23.1 | 0.02 | 69 |
| | None | 989 | 0.97 | 200 |

Nothing else removes the round trip for a program that makes one POSIX call after another, and on separate machines each is milliseconds. [96](096-names-that-are-known-in-advance.md) is the way that needs no guess.

Starting a series from another directory's names had been tried and removed ([34](034-one-directory-for-all.md)). Now that the gap comes with the grant it pays: with retags, requests went from 34.8 to 29.3, and waits from 0.44 to 0.34.

## Planted bugs

In a copy, one at a time. The tests are in `sim/crowds.rs`.

| The bug | Caught by |
|---|---|
| A joint grant leaves out the runs of the inode | `many_nodes_that_take_turns…`: the directory has vanished |
| The leader says that the node has no stamp | The same: the ledger doesn't balance |
| A joint grant leaves out the runs of the node's stamp | `a_new_node_finds_the_stamp…` |
| What was read for a series is believed beyond its lock | `what_is_read_for_a_series…` |
| A node leaves locks out of its hello, and keeps them | `a_node_with_too_many_locks…` |

The last three got past the first scenarios, and their tests were written for them. A node knows its own runs, so only the next node in its slot can miss its stamp.

## What it costs

- Times and the link count can be inexact for nine seconds after the last change, not one, if five nodes or more were writing. A mount asks its node for such a directory's attributes on every path through it.
- A node may keep 8,192 locks, not 2,048, since a shared directory takes three. It still declares about 2,048 at most to a new leader, and gives up the rest first.
- One round trip for each random name remains, and by mount the aim of half the rate in own directories is not shown to be met. Paced, a file in one shared directory took 2.8 times the processor
  of one in an own directory, and in 2,000 directories 4.5 times, in runs so short that many visits were first ones. The profile is flat but for switching threads.
