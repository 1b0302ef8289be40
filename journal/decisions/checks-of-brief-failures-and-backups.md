# An independent check of brief failures, backups, quotas and rolling upgrades

It covers what came after 84bff8a7, by reading and on real processes, with development builds on three shared cores. Each run took about a minute, so a rare race would have been missed.
It found no lost data, no new wrong answer and no leak.

## What it found

| Fault | How it showed | Afterwards |
|---|---|---|
| With most nodes paused, leaders kept stepping aside and fenced nobody. A warden that had yet to answer counted as a node in touch, which started the turns over | With two of three mounts stopped, the third waited 189 s, and over 135 s. The fault is older: 84bff8a7 took 11, 12, 16 and 51 s | Fixed by 0c54b841: 11.5 s in four runs of four |
| A hard link from another tree escaped a tree's quota | A user wrote 20 MiB under a limit of 1 MiB | Fixed by 3b5048f4: the link gives `EXDEV` |
| `shoal check` and `shoal changes` hung if given a FIFO | Bad input | Fixed by 39eaa418 |
| `shoal backup` costs a paused node its unsynced work. So does `quota set --tree` above a file that it changed | Its next sync failed | By design. `du`, `changes`, `check`, `search` and a user's quota spare it |

## What held

| Design | What was tried |
|---|---|
| Forfeits | 132 times, a node with random unsynced changes was paused while another made random calls, 39 of them with lock servers. It kept its work 79 times. Every answer, tree and open file was as on a tmpfs, and every loss failed a sync |
| Early takeovers, lock servers, watches | Five mounts and two rings changed two busy directories while servers were killed and paused. 260,000 link counts and times were all possible ones. No call took over 2 s |
| Standbys' searches | A user's 6,800 searches after synced tags, moves and `chmod`, while servers and stores were killed and paused |
| Rings that ask, and files that outlast a commit | 30,000 random calls, as root and as a user, against a tmpfs |
| `du`, quotas, `backup` | 81 rounds of random changes from three nodes, with 20 trees, against `find` and `rsync`. Rings stopped exactly at a limit on files. A full volume recovered |
| `shoal upgrade`, `changes --follow` | A volume of 84bff8a7 was upgraded under load. Leaders, a node in `quota set`, and three backups were killed. The lines rebuilt all 12,728 paths, and the backup and totals were exact |
| The scrub | 81 passes began beside faults and reused space, and none reported damage |
| Input and rights | 90 command lines, some as a user beside closed directories |
| The promises | Profiles `standbys`, `spread`, `small`, `direct` and `leases` had no violation. `killed` had 186, all of the known kinds `unasked_size` and `sizes_out_of_step` (K3) |

The fixes of L610, K6 and W630, and upgrades between two protocols, were only read. So was the scrub's reporting of real damage, in its tests. Ceph, Python and a backup's loss of power weren't tried.

## Tests that were changed

These verdicts are by reading.

| Test | Verdict |
|---|---|
| `fencing::a_fenced_node_that_wakes_cannot_write`, `changes::interrupt_adding`, `ceph-documented-rights` | As strict. A reader no longer has a node shut out of the disks, so each brings that about by a timeout or a file lock. `forfeits.rs` has the reader's case |
| `fencing::…still_has_its_open_files` | It had lost the case with no reset of connections. It now runs both |
| `declarations`, `scrubs`, `streams::a_sector_that_is_rewritten…` | As strict. The first two slow their work, so that it lasts as long as they require. The third counts from after its warm-up |
| `snapshots::seeds_with_snapshots…` | As strict: the same seeds and 140 more, with the same floors |
| `rings::a_hostile_ring…` | One seed fell below its floors on how many calls it must make. As strict: the same seeds, rounds and floors, and nine more rounds |
| The simulation's model | Stricter while a node forfeits: answers must fit both with and without its changes. Seeds with quotas accept any `EXDEV`, which only `quotas.py` checks |
| `posix/loans.py`; the test in `fuse/deadline.rs` | As strict. No loan outlasts a commit now, and a new test shows that with a lease of an hour. The deadline's test went with its code |
| `crowds::the_only_writer…`, two of `spread` | They follow changed policies, with the same or earlier deadlines |
| `hostile/{versions,strangers,searchers,upgrades}`, `releases`, `list_by_ring.py` | As strict, in the new protocols. The last still proves that it finds names where it may |
| `copy-that-format-8-served`, `copy-that-an-earlier-build-mounted` | As strict, with the flag that such a copy now needs |
| `hostile/nonsense` | **Slightly narrower:** the version has moved to the handshake, whose frames it doesn't mutate |
| `e2e/requests` | No fault test, but **looser**, for the cost of W630's fix: its limits for create and tar were raised by one request each |
| `volumes/make` (6c004c5d, T630) | As strict. It only adds set-up, and the test still demands stamps |

## A second check, after the last fixes

It used a development build of 83010fdb on an overloaded machine. 49 profiles ran once each, for 25 s (`emptied` for 40), with 501 faults and 2.4 million calls. `calm` and `rolling` didn't run.
The only violations were of known kinds: K3 in `ends`, `starved` and `killed` (204), and K7 in `unguarded` (38).
Three runs proved less than they should: `names` never filled its volume, `refusals` had no search refused, and `lapses` had no check of `bulk-permissions`.

| Tried on real processes | Outcome |
|---|---|
| `claim copy` naming the original's second disk (L610) | **Taken in two cases, after which the original's server can't start.** One disk had been moved by copying and not led since, a documented limit. The other was last led by 84bff8a7, and its files' times had been set back. Recovery wasn't tried. Nine other histories were refused and left the original whole, one of them only for want of a server |
| `--steer-callers`, for 20 s with the leader killed | Files and tags read right, and the volume was clean. A thread that alternated between two such mounts was left on one core 5 times in 7,055 rounds, which the manual calls rare. With one mount that never happened in 23,219 |
| The scrub, with bits flipped under a running cluster | It named all 30 damaged files, also while two leaders were killed, and 256 of 300, its limit. It found damaged pages of items. After the 300 were mended, a pass still ended with 56 listed and exit 1; they were gone 8 s later |

Reading refuted none of 6c33f8ac, dc31eccf and 4197d65d.

| Changed test | Verdict, by reading |
|---|---|
| `holdups::a_cold_leaf…` | As strict: the same assertions, on the leaf that is in use |
| `rings::a_hostile_ring…` | As strict in what it forbids, with nine more rounds. Its floors are the same in total, and so lower for each round |
| `e2e/releases` | **Slightly looser:** it accepts further features, so it would miss one that an old volume got without `shoal upgrade`. `hostile/upgrades` still demands exactly the two |
