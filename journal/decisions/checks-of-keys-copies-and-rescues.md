# An independent check of keys, declared copies, old directories and rescued reads

It covers what came after 1b11a1a2, by reading and on real processes, with development builds on five cores of a very busy machine. Each run took about a minute, so a rare race would have been missed.

## What it found

| Fault | How it showed | Afterwards |
|---|---|---|
| A disk's directory that is a symbolic link is copied by `cp -a` as that link. `--copy` took it, and so did a copied `shoal up` directory, with no claim | The copy wrote to the original's disks, and the original no longer opened | [Fixed by 63bba174](../bugs/L610-L611-further-disks-and-claims.md#copies-that-are-links). The same steps are now refused |
| While a store is down, `shoal keys issue` and `list` fail | A store whose key was revoked meanwhile had to come back on the cluster's key | A limit. Nothing was lost |

## What held

| Design | What was tried |
|---|---|
| Keys, under load | The new profile `keys` gives each process its own, and revokes those of nodes, leaders and standbys among all the usual faults |
| Keys, step by step | A paused mount with unsynced data. A store that was down, and then every server and store killed before it had heard: it refused the key a second after it was led. An added disk. A lost store's own key. Two servers' keys at once, of which one was spared |
| Declared copies | Claims beside a running original: with a disk of that, though its store had `--copy`, and with a disk declared under another name. Both were refused. A claim that was killed three times, and then the copy made the volume |
| A standby's directories | 6,531 searches by root and a user, against 1,965 moves, changes of mode and new directories, synced or the searcher's own. Eight leaders were killed, and servers were paused 11 times. Every path and every absence was true at some moment that the search may show |
| The rescue of direct reads (H650) | 36 pinned reads in 10 rounds, of which 7 had a sweep during a test. Each round drew whether testers woke first or were killed, the warden came late or the node was paused twice, and when the read ended. No read was lost, and no sync failed |

Ceph, Python and real damage weren't tried. The runs of profiles are in [the results](../../tests/promises/RESULTS.md).

## Tests that were changed

These verdicts are by reading. No test's file was deleted.

| Test | Verdict |
|---|---|
| `e2e/damage`, `hostile/damage`, `hostile/holdups`, `bad-root-page`, `give-up-a-mended-block`, `give-up-list`, `space-behind-passing-damage` | As strict, but no longer with the default: they turn `page_parity` off, or one bad sector would do no harm. Losing a page that has parity is left to `sim/filling`, `sim/repairs` and the last test of `holdups` |
| `sim/filling` | As strict: it spoils the parity too |
| The trials of copies, `claims.sh`, `old_disks::a_copy_is_led…`, `store/ceph` and the simulation's stores | As strict. They declare each copy, so that a refusal still has to come from the guard that they test. `copy-claims-its-originals-own-disks` and `ceph-copy-takes-added-image` are stricter |
| `followers::…deposed_leader…` | The same with one disk, and it gains a case with two |
| `clean-page-beside-a-stuck-clearing` | The same unless `STARVED` is set |
| `suspects::…goes_during_its_test…` | Replaced along with the guess that it tested. Its successor demands the late bytes, or else an error |
| `stores::…anywhere_in_a_checkpoint` | The same seeds, points of crash and demands. Up to three more commits make sure that the leader has a checkpoint to crash in |
| `watch`, and the profile `misdeeds` | As strict. One has a further column to pass, and the other needs a development build |
