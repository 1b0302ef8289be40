# One job on many machines

## The problem

The benchmark's writers post their progress in shared memory, and every answer is judged against that ([entry 1](001-the-main-job.md)). Machines
share no memory, so each knew only its own writers. Reading the code showed what followed on 20 machines:

- A search was owed a twentieth of its files. It could have lost all the others and passed.
- A retag or a read never crossed the network to another machine's node, so the job was lighter than on one machine.
- The machines started at a given date, and a script added up their reports.

Two more things flattered us anywhere. A sync was timed from when it began, so a stall of five seconds counted as one slow sync in each node, though five were
due. And no run changed an earlier run's files, so on a volume of three billion files the retags fell only on the newest leaves.

## Knowing what other machines have done

An answer needs two bounds: the work that it *must* show, and the work that it *may* show. Only the last two rows were built.

| Option | Cost or flaw |
|---|---|
| Log everything with dates, and judge afterwards | A verdict is only as good as the clocks, and a wrong answer shows only at the end |
| Ask every machine before and after each search | Exact, but the slowest machine's reply delays every search, and a retag would need a round trip too |
| Pass the counters through the volume | The system under test would carry the evidence against itself |
| Copy the counters all the time, and take both bounds from the copy | **False alarms:** 57 of 3,094 answers with 20 benchmark processes, and 55 of 4,042 with three |
| **The same, but take the second bound from a copy that is made after the answer** | None of the 8,967 answers of such runs in the table below |

A copy is always behind. That is safe for what an answer must show, and wrong for what it may: a search finds files that the copy hasn't heard of.
So the machines talk in *exchanges*. The first sends everybody's counters to all, and each replies with its own and with its workers' answers. An answer is held until
one more whole exchange has passed, and then given those counters as its second bound. That needs only the order of messages, and no clock.

All answers go to the first machine, which treats the other machines' workers as its own. So there is one judge and one report, made by the same code as on one machine.
Each machine starts its clock when it hears of the start. The round trip of that message bounds how far apart they are, and the report gives it: 0.3 to 3.9 ms on loopback.

## What it costs

Twenty benchmark processes stood for twenty machines, on loopback, with 480 writers in library nodes, for 10 s. The machine had 32 cores and was loaded with other work, and the build was the
development profile. Each row is one run. Half of the files were to be changed in the first three, to get nearly the 10,000 changes a second that a million files would bring.

| | Files, changes a second | Exchange p50, p99 | First process | It sends | All processes, without their nodes |
|---|---|---|---|---|---|
| One process, no exchanges | 17,800, 7,600 | | 0.06 cores | | 0.07 cores |
| 20, pausing 1 ms | 17,900, 7,600 | 2.1, 8.1 ms | 0.24 cores | 22.7 MB/s | 1.05 cores |
| **20, pausing 10 ms** | 16,800, 6,800 | 11.9, 19.3 ms | 0.09 cores | 5.8 MB/s | 0.41 cores |
| **The same, with the main job's mix** | 223,500, 2,200 | 11.2, 22.9 ms | 0.11 cores | 5.3 MB/s | 0.35 cores |

The last row was offered 400,000, which the loaded machine didn't take. The cost follows the number of writers and machines, and hardly the rate, since files are counted and never listed.
We chose 10 ms, because the first machine also has nodes, and on separate machines traffic costs processor time. **It has not been measured on separate machines yet.**

On one machine, run alternately three times at 100,000 files a second by library, the old code used 27.6 to 33.1 s of processor time in its nodes and the new 30.6 to 32.9.

The check is a little looser than on one machine. A search that begins within an exchange or so of another machine's sync is not held to that sync. It is still held at once to its own machine's,
and the audit at the end is exact. A slow machine slows the exchanges for all, so the report says how long they took.

## Syncs

A sync is now timed from when it was due, as a search is. After a stall one call still stands for all that have come due, and each of those counts, from its own turn.
Sync percentiles of runs with stalls are therefore worse than earlier ones, and not comparable with them.

## Changing earlier runs' files

The judge relies on no file being changed twice. Within a run, each writer has its own stride of the files. These were weighed on paper for many runs:

| Option | Cost or flaw |
|---|---|
| Give every worker the set of files already changed | 2.4 million for each ten minutes at the peak, in each of 240 workers. A run that is killed leaves the whole volume unknown |
| Read a file first, to see whether it was changed | Every retag gets a read, which is another job |
| **Deal the files into 32 lanes, and give each later run one** | A run can change only a 32nd of the old files, and only 32 runs can |

A lane has one file of every 32 in a row, so the changes are spread over all the old files. A run records that it has taken a lane before it starts, and what it changed when it ends.
If it never ends, only that lane is in doubt, and a fill that took most of an hour is still of use.

A fill keeps no record: its end is found by bisection, which a deleted file would mislead. So the first run that changes a fill records its size, and leaves a mark beside it.
`bench fill` and `bench search` refuse a fill that has the mark.

## The check can fail

End-to-end tests run several benchmark processes against one cluster. One removes tags from one machine's files, and requires that the *other* machine's searches and reads report it, in both directions.
Another puts a fill's deleted files back, and a later run must notice.
