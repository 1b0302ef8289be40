# A lost machine, and a check that seemed stuck

## The benchmark loses a machine

A run of half an hour died in its 21st minute with no report, because one of 24 machines was taken away. A node that is struck on purpose was already provided for. But a lost machine also takes with it the
record of its last retags and deletions, and those are of anybody's files, long since synced. A search that then missed such a file would look wrong.

| Option | Flaw |
|---|---|
| Excuse every file that its writers were allowed to change | That is one synced file in 24, for the rest of the run |
| Excuse so many surprises as it could have made changes | A real loss could be among them |
| Work its choices out again from the seed | They depend on counters that were lost too |
| Wait for the first machine's word before each change | It slows the writers, who already wait for their changes |
| **Pick the change as before, announce it, write on, and make it once the first machine has heard** | A change comes one or two exchanges later |

With the last, the judge knows every change that can have been made. Only what the machine hadn't reported as synced is in doubt. On one machine, and on the first, nothing is different.
A test removes tags from files that the lost machine had synced, and the run fails.

A machine is lost after 15 s of silence. Meanwhile the others hear no news and so make no changes, which they then make up for. The offered rate falls by the lost machine's share. The first machine can't be lost.

## The checker

It hadn't finished 3.7 billion files in 17 minutes, where an older build took 12 for 3.3 billion, both on eight cores over the network. It had shown nothing, since its output went to a file.

We profiled it on 7 million files, on a crowded machine and without link-time optimisation. It took 1.6 to 1.9 µs a file, and no function had over a tenth. Making each leaf's digest again, to compare, is about an eighth.
At that cost 3.7 billion files are 12 to 15 minutes of eight cores, before the cipher and the network. That volume also had far more of the main job's files, of which one in twenty has a sector to read.
**So it was probably busy and near its end, but we don't know.** Shards and middle levels didn't show in the profile.

One thing was serial. A job laid the unmerged runs over its keys one after another, at a few round trips each, and the job with the shared directories needs every run.
It now fetches the way into 64 runs at once. With 600 runs in the simulation, a check took 362 round trips in a row, and now takes under 150. That is seconds on a real volume, and not the explanation.

When standard error is no terminal, a check now writes a line every 30 s: how far it is, what it reads, and how many cores are busy. The next large check will thus say which it is short of.
