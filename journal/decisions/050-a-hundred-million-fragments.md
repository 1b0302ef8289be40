# A hundred million fragments

## The problem

[The free tree](008-free-space.md) was designed for this, and we expected only to confirm it. Having the fragments is indeed nearly free.
*Making* them was not. `shoal bench fragments` deletes files whose sectors alternate with those of others, and a mount frees such sectors faster
than settlements put them in the tree. All that waits is *resting*: in memory twice, and in every checkpoint. And checkpoints came by the journal's
bytes, where an extent takes two, though it takes microseconds to replay.

## The options

1. **No limit,** as it was.
2. **Page the resting space too.** Every free is checked against it, so commits would wait for reads. Not built.
3. **Treat it as a backlog** (`c781d0b`). Above 131,072 extents, the oldest rests are cut short: a search may restart, which is better than a
   writer waiting. Above twice that, writers are slowed, and a node is charged for each piece that it frees. A checkpoint is due when the journal
   has moved 131,072 extents.

With 20 million fragments, one run each on a crowded machine, before [the horizon](049-the-journals-horizon.md). The first is the third with
`--set backlog_extents=1000000000`.

| | Failovers during the deletion | Largest server | Freed a second | Then to settle, and count |
|---|---|---|---|---|
| No limit | 14.0, 16.6, 16.9 s | 2,332 MiB, and rising with each part | 270,000 | Given up after minutes |
| A backlog | 3.3, 3.6, 3.8 s | 274 MiB | 120,000 | 11 s |

## The choice

The third. The first only seems to delete faster. With 100 million fragments and the horizon, those failovers took 2.8 to 3.2 s, at the same rate of freeing.
[size.md](../measurements/size.md) has a later run, on a quiet machine.

Rebuilding a damaged free tree held every free extent in a map. It now packs what is in use into sorted lists, at a few bytes an extent, and merges
those (`e24eae5`): 346 MiB for the whole server at 100 million.

## What we got wrong

The first test of the limit deleted one file of 3,000 pieces, and no writer was ever slowed: all went in one commit, and a commit is never held back. So the
limit can be passed by what the nodes have in their open sets. The test now deletes ten files. And at first the pressure reached the nodes but not
`shoal status`, which would have said that writers run free.

## What it costs

Pressure is one number for all, so a mass deletion slows writers who free nothing. Charging only those who free would be fairer. While the index is being
rebuilt, space rests on purpose and there is no limit.
