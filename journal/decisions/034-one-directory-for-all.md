# One directory for all

## The problem

Locks on ranges of names ([04](004-locks-on-keys.md)) serve nodes whose names sort together. With random names, or `<number>.<node>`,
every file took a lock of its own and then a read, and the rate fell as the directory grew. The aim is a quarter of the rate in own
directories, whatever the names.

All figures are from one 8-core virtual machine with 60 nodes, the store on its disk, and the main job's retags and searches.

## The options

1. **Ranges**, as they were (`3274441`).
2. **Forwarding** (`655fc39`, removed in the next commit). One node holds all the names, and the others send it lookups and entries
   through the server. The sender makes the inode, and its sync waits for the holder's commit too.
3. **Insert mode** (`fff2f74`, `8270914`). The server arbitrates single names, and answers "granted, and vacant" from a Bloom filter,
   its *census* of the directory. A node whose names count asks for the next 48 along with one.

Thousands of files a second, in three runs of 10 s, made in turn. Own directories gave 32.5 to 33.3 by mount, and 133 to 138 by library.

| | Names | Ranges | Forwarding | Insert mode |
|---|---|---|---|---|
| Mount | Serial | 27.0, 27.4, 27.7 | 9.1, 9.6, 9.7 | 27.3, 27.5, 27.7 |
| | Interleaved | 12.7, 13.3, 14.0 | 9.2, 9.4, 9.5 | 23.5, 24.2, 24.7 |
| | Random | 12.1, 12.8, 12.9 | 8.7, 8.9, 9.7 | 13.2, 13.3, 13.8 |
| Library | Serial | 209, 211, 212 | 29.9, 30.0, 31.2 | 202, 207, 212 |
| | Interleaved | 25.7, 26.1, 27.7 | 28.8, 28.9, 31.5 | 127, 128, 131 |
| | Random | 23.7, 23.9, 24.7 | 29.1, 29.6, 30.0 | 27.5, 27.9, 30.3 |

Short runs flatter ranges. Over 45 s with random names by library, they fell from 19 to 14 and averaged 15.9; insert mode averaged 24.6 (one run each).
Over 60 s it went from 29 to 31, with merge lag at most 3.3 s.

Forwarding was given a cache of 1 GiB. With the usual 16 MiB its holder fell from 30 to 16 within one run. A mount forwards twice for each
file, since the kernel looks a name up before it makes it. And it was never made safe: a file's inode and entry are in two nodes' commits,
so a crash between them needs a repair, and a holder that dies takes every node's unsynced files with it. Connections between nodes would
have saved the server's share, a fifth of the cost, but not those problems.

## The choice

Insert mode, because it turned out to need no second protocol. A claim on a name is an ordinary exclusive lock, so it is declared after a
failover, and handed on after a fence, like any other. The census is only a hint that a failover may drop. It needs no word from commits
either: a name is made only under an exclusive lock, so it is enough to count the directory once and then note every such grant.

A scenario in the simulation races four nodes for the same names through a failover and a fence. We left each of five things out of the census
in turn (locks already held, runs, the main tree, grants during the count, wide locks), and each time it saw a name made twice.

A node also commits before its run's list of ranges would have to be coarsened, since every reader of the directory would then read that run.

## Wrong guesses

**We blamed the reads.** Removing them gained a fifth in short runs. The rest is the round trip: in a profile, two fifths of all time went on
waking and switching threads. Sixteen writers on each node did no better than two. Forwarding keeps up by library with twice the messages,
probably because they queue at the holder and so travel in batches. No exact design can avoid that trip for a name that nobody could foresee.

**Guessing hid serial names.** Two writers on a mount take turns, and a series was only seen in two names in a row. That used to happen by
chance within a few requests; with 48 names to a request it hardly did, and serial names lost a tenth. A node now compares with its last eight.

## Since then

The server now reads a name along with granting it (`939ee77`). With that, the census adds only 4% for random names while the directory is in the
server's cache, but 45% for interleaved ones (two runs each). An operation now writes its request itself instead of waking a thread: random names by
library went from 32.4, 33.2 and 35.3 to 37.2, 39.6 and 41.1. Own directories had gained more meanwhile, so the share fell.

### A walk that asked for every name

That change also had the server read each name for a node that holds a whole directory and is going through it, and lock each file singly. So the node never saw that it was walking, and reading
4 KiB files fell to a twentieth. We noticed only when we took an old figure again. The files that the server offers now count as steps of a walk, and a walker reads the leaves itself.
Three runs alternately: 63, 64 and 65 MB/s before, and 1,253, 1,349 and 1,445 after. The main job, 30 s without link-time optimisation, made 60,900, 62,900 and 66,000 before, and 56,400, 62,000 and 65,500
after this and [17](017-the-end-of-an-open-file.md); the host withheld most time from the worst.

## The main job's shared files

One file in twenty costs 15% of the rate: 30.1 against 35.6 by mount, in one run of 50 s each. That is about 800 µs, 0.6 grants and 0.4 recalls for
each shared file. With no searches or retags it was 16% over 20 s, and 11% in the last quarter. One directory alone costs nothing like that, so we put it
down to a writer's first visits to each of the hundred, which take two or three round trips. We did not find a way to cut it then; [94](094-directories-that-many-nodes-share.md) did.

We tried asking at once for a stem that had served in another directory (`771fdf8`, removed in the next commit). It saved a tenth of the grants.
It was 5% faster by mount, and 6% slower with 240 library nodes, in two runs each. Keeping directories busy for 30 s gained 0 to 4%.

## What it costs

Random names by library get 19% of the rate in own directories, which misses the aim; by mount they get 47%. Filters take up to 128 MiB in the leader, enough for
32 million names or more; beyond that, nodes read. Once the server's locks are busy all the time, more cores won't help. We have not
measured where that is.
