# Searches for old files

## The problem, and how we knew

[On three billion files](../measurements/separate-machines.md), search p99 was 250 ms over 30 minutes, and 110 to 130 once warm. The limit is 100.

We guessed that the one search in ten with an AND was the p99. The earlier runs on separate machines say otherwise, at least for a young volume: p99 was 208, 139, 166 and 188 ms for a station, and 203, 155, 222 and 150 for an AND.

**The least.** Digests take 10 bytes a file, or 30 GB, and the index more. So a standby of 32 GiB must read twice: the index from a few stores, then digests from all.
With the node's call that is three round trips. Three million directories take 500 MB, and do fit.

## What stood between, and what each change gains

The counts are from the simulation.

| Cause | Change | By itself |
|---|---|---|
| A node dropped the answer's paths if one of its own commits began or ended during the call. It then located and read them all again, and perhaps synced | It keeps the commits that overtake the answer, and lays them over it | One call, with two commits meanwhile. At three commits a second and 40 ms a call, we reckon that a fifth of searches had gone the slow way |
| A hundred old files have a hundred cold directories | A directory that had to be read has its siblings read ahead, at up to 12,800 a second. A standby's cache of them is four times as large | For 20 files: 17 reads and 3 round trips, against 36 and 4 |
| Pins were lost with each leader | They are kept for 30 s. The searching standby lets another take the lead, and is chosen again | No page is fetched again |
| One file that a run covers but lacks put a second round after the first | Files that no run covers are read side by side with those | Not measured |
| Old leaves and inner pages shared one queue while warming up | Old leaves get three places in it | Not measured |
| Beyond 16 searches at once, nodes were left to read | 128 on a standby | Not measured |

The first of these turned up [a wrong answer](../bugs/a-path-from-two-moments.md).

## What wasn't built

- **Sizing by the machine's memory.** Every further 10 GB spares only a third of old searches one round, which moves no p99. And a container's limit would have to be respected.
- **Guessing a file's directory** from the keys of inner pages, to read it in the same round. One wrong guess in a hundred keeps the round.
- **Keeping directories through a failover.** The standby would have to learn what the commits that it missed did to them, and their runs may be merged by then.

## What it costs, and what is left

- Up to 1 GiB of directories on the searching standby, where it was 256 MiB.
- Three million directories take four minutes to read at best, at the start and after each failover.
- A search that waits keeps up to eight of its node's commits in memory.
- The slowest store still sets the time of one round.
