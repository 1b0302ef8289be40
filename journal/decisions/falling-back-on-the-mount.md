# Falling back on the mount

## The problem

Under `shoal run` the main job made 125,000 to 208,000 files a second with 240 nodes on 32 cores, by the host. The aim of 400,000 leaves 80 µs of processor time for a file.
This is `perf record -a -g` of `2e1a22d6`, in seconds 9 to 18 of a run that took 246 µs. It was built with frame pointers and without link-time optimisation.

| Share | µs | |
|---|---|---|
| 42% | 102 | The prompt threads of nodes, servers and stores. Going to sleep is 8% of all, and sending packets 7% |
| 17% | 41 | The mounts' threads, apart from draining rings. Creating, writing and tagging, with the retags, are 4% |
| 17% | 42 | Writers making files. Checks for a read-only mount are 2.6%, calls that fell back on the mount 2.5%, and probes and asks 1.3% |
| 7% | 17 | Draining rings, on any thread: the node's work for the files themselves |
| 7% | 16 | Building commits, merging and compacting |
| 2% | 6 | The rings' keepers, apart from draining |
| 2% | 4 | Writers retagging and deleting |
| 1.4% | 3 | Reading the table of mounts, which has 240 of them, once a second for each ring |
| 1.3% | 3 | Searches |

Across all threads, switching is 20%. With `--change-percent 0` a file took 158 µs. So the cost is in messages and wake-ups, and hardly in the tree.

**There was a feedback loop.** A run had 29 [tallies](adding-up-stamps.md) for 1,000 files, half of all lock requests, though the job never wants a directory's times. We logged each refusal, with 130 nodes on five cores:

1. A file that the ring refused was made through the mount, but not on a [line](a-ring-that-asks.md). So the kernel's checks of permissions asked for tallies: 8,661, for 5,458 such files.
2. A tally questions every node that has a lease there: 25,723 questions.
3. A second question ends a lease that hasn't been used since the first: 7,781 leases.
4. A starved writer loses its new lease before it runs (up to 1,857 times), and then asks less often (1,482). Both send the file to the mount.

## What we changed

1. **A race for credit.** The node moves the ring's head before it applies the calls, and renews the credit afterwards. A writer that ran out in between took that for final.
2. **A shut gate** is waited for awake for 30 µs, and not for 32 spins. Then the naps double, since the keeper wakes the writer anyway. There were 10 to 44 naps for 1,000 files.
3. **Fallbacks are on a line:** `open` with `O_EXCL`, opening a blank, making a placeholder real, and the check that a path doesn't end at a placeholder. `unlinkat` and opening a regular file no longer make that check, which walked the path a second time whenever another thread had a placeholder.
4. **A line shows its path,** so the node asks for its locks without a look into `/proc` on another thread. It is only a hint, as that look was.

**The cost:** handlers of signals wait during those calls too, as they do during `unlink`.

## What each gains

`bench ingest --via preload`, 240 nodes, 15 s, run alternately on 32 cores without link-time optimisation. All had the program of `471fdea7`, and differ in the preloaded library. No answer was wrong, and each check was clean.
**The host was busy.** In the three turns the cores waited for it 571, 69 and 5 s, so the first is spoiled and only the last is quiet.

| | Before, `2e1a22d6` | 1 and 2, `ee3e373c` | And 3 but for blanks, `7313d692` | All, `471fdea7` |
|---|---|---|---|---|
| Files a second | 95,310; 145,906; 167,261 | 23,607; 163,595; 152,987 | 158,097; 236,695; 233,175 | 142,722; 185,626; 259,250 |
| Tallies in the run | 41,388; 72,049; 82,299 | 10,106; 79,806; 73,791 | 1,600; 1,598; 1,547 | 1,266; 1,232; 1,298 |
| Lock requests for 1,000 files | 72; 63; 60 | 119; 61; 59 | 40; 33; 33 | 40; 36; 31 |
| Sync p99, ms | 478; 147; 107 | 5,657; 119; 116 | 11,805; 227; 143 | 1,887; 801; 233 |
| Search p99, ms | 418; 173; 164 | 2,707; 195; 166 | 4,944; 205; 213 | 1,424; 814; 198 |

Together they gain 1.27 times by the medians, and 1.55 in the quiet turn, where a file fell from 189 µs to 123. **Only the third shows a gain by itself.** The others are lost in the noise, and the fourth was behind in two turns of three.
**Syncs and searches had a longer p99 in every turn,** at the higher rate. We put the stalls of seconds down to the host, but didn't trace them. No run was paced, or lasted five minutes.

## What is left

**The aim is missed.** None of these was built:

| | |
|---|---|
| `O_CREAT` without `O_EXCL` on a line | It may open a FIFO and wait for ever, with handlers held off. So such a fallback still asks for tallies |
| Guess that an `open` is for a retag, and lock the file for writing at once | It would save one request and often a recall for each. A wrong guess takes the file from its readers |
| Answer an ask along with its probe | Two of about twelve switches for each permit |
| Leases that outlast their permits | 48,000 pairs of a writer and a shared directory each ask again every ten seconds. But that is when the kernel judges the program |

By library, in one profile of the same build, the cores were a fifth idle. Page faults were 9.5%, mostly clearing pages, and the store's `pwrite` 7.5%. Spinning on the kernel's semaphores was 4.6%, probably that of the store's one file.
