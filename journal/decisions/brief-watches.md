# Brief watches, and a path's recalls together

## The problem

On [separate machines](../measurements/separate-machines.md) a plain mount's file in a shared directory took three round trips in series: two checks of permission, and [the telling of its change](telling-and-watching-stamps.md).
A retag or deletion took about seven. We had [found no way below three](lingering-through-bursts.md) that works in every directory. But a way need only be chosen where it works.

## Brief watches

A mount that expects to change a directory asks, with its first check, to be its only watcher. The same message that grants that tells it to stop, and it puts off its answer until it has made the change, or for 2 ms.
The second check and the change then need no request. To all other nodes this is an ordinary watch whose end was slow to arrive, so no answer rests on the 2 ms, or on the guess.

- **The guess** is that the node changed this directory within its last three requests for the times, or that the path which it has just locked was for a `mkdir` or `unlink` there.
- **Others wait** for the watch's end, half a round trip on average. It saves two. So if four or more waited, the directory gets none for that many times the watch's length, and a second at most.

| Not built | Why |
|---|---|
| Grant one always | A directory could take only one file for each round trip |
| Several brief watchers at once, who still tell of their changes | On paper, 2.5 round trips at the peak, and never fewer than two |
| Stamps that ride on a path's grant | The `GETATTR` after a lookup may be a later call's, and would miss a change between them |
| Take the name exclusively at the lookup | A trace showed that the server does so already, and that a series of names needs no request |

## A path's recalls together

The server locked a kernel's path step by step, so a directory that was still being filled cost up to three recalls in series, and a deletion recalled its name twice.
It now goes on by what is committed while a step is being recalled. If that is out of date, it has locked something in vain.

## The numbers

The main job by mount on 32 cores, `2e1a22d6` and `3b454904` alternately, release builds without link-time optimisation. No answer was wrong. The host withheld 18 s from the old build's first turn, and under 4 s from the others.

| | Before | After |
|---|---|---|
| **24 mounts, `--network rtt=3ms`, 12 s:** files a second | 19,077; 20,428; 20,901 | 23,089; 23,192; 23,229 |
| A shared file, ms | 16.9; 15.8; 15.7 | 11.9; 11.8; 11.8 |
| A retag or deletion, ms | 30.8; 29.4; 28.8 | 24.6; 24.8; 24.5 |
| Search p99, ms | 33; 30; 35 | 35; 38; 36 |
| All tallies, for each shared file | 3.6 | 2.2 |
| **The same for 3 s, with a quarter of all files in one directory:** files a second | 8,328; 8,694; 8,784 | 8,579; 8,603; 8,770 |
| A shared file, ms | 13.6; 13.3; 13.2 | 13.4; 13.4; 13.4 |
| A retag or deletion, ms | 43.8; 43.0; 42.8 | 38.5; 37.7; 36.9 |
| **240 mounts, loopback, 8 s:** files a second | 26,582; 29,891; 31,038 | 30,888; 32,361; 31,900 |

**Each alone.** The second case had under 60 brief watches, so its faster changes are the recalls' gain. With brief watches alone, ten paced mounts and 20 ms round trips, a shared file went from 81 to 56 ms, and a change from 164 to 158 (one run each, on crowded cores).
Brief watches alone with 240 mounts made 6,148, 15,362 and 20,488 against 9,439, 16,114 and 8,549. The host withheld 28 to 156 s from each of those turns, so they say nothing.

## The limits

- **The gain shrinks as directories get hotter.** Here three shared files in four got a brief watch. At 400,000 files a second the eight hottest directories, with half the shared files, should get hardly any. We reckon on 2.3 round trips there, which wouldn't reach the target. It wasn't run on separate machines.
- **A change of an old file is one request, but three to five round trips.** The server reads the leaves of the names in turn, the node reads the file's, and each busy directory on the way needs a tally. The last two could overlap, which wasn't built.
- **A node that goes silent during a brief watch holds up that directory for a lease.** A mount that had told of its change held up nobody there.

## Planted bugs

`sim/brief_watches.rs` caught each of these: changes don't wait for a brief watcher; readers don't; one is given beside other watchers, or while a writer is unheard; the node goes on watching after it has answered;
a crowd gets as many as it asks for. `sim/walks.rs` notices recalls that are made in series.
