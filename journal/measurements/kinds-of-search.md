# Kinds of search, on 100 million files

100 million files with the main job's 333 million tags: an index of 476 MiB, of which a node caches 8. One server and one store, with TLS
and the volume in memory, so these times hold no disk's. It was an earlier build, on an 8-core virtual machine that ran nothing else.
Since then a search for paths has come to need [a third of the round trips and a twentieth of the bytes](../decisions/079-a-search-in-four-round-trips.md).

    shoal up --dir D --nodes 1 --servers 1
    shoal bench fill --config D/shoal.toml --nodes 16 --files 100000000
    shoal bench fill --config D/shoal.toml --nodes 2 --files 1000000000 --run more --secs 100 &
    shoal bench search --config D/shoal.toml --nodes 8 --secs 4

The second fill wrote about 240,000 files a second meanwhile. Each kind of search ran for four seconds, so a p99 is nearly the worst of a few hundred,
or of fewer. The last column is the same before that fill began. Times are in milliseconds.

| Library nodes | Hits | First hit | Whole | p99 | Whole, at rest |
|---|---|---|---|---|---|
| A station, paths | 100 | 3.3 | 3.3 | 5.9 | 3.6 |
| The same, and an instrument of 22 million files | 22 | 3.9 | 3.9 | 6.0 | 3.2 |
| The same, and a prefix of 33 million values | 33 | 3.7 | 3.7 | 7.9 | 3.5 |
| A station, inodes | 100 | 0.6 | 0.6 | 1.0 | 0.6 |
| The same, and that instrument | 22 | 2.0 | 2.0 | 3.5 | 1.9 |
| The same, and not that instrument | 77 | 2.1 | 2.1 | 3.3 | 1.9 |
| A narrow prefix and `has station`, paths | 33 | 1.3 | 1.3 | 2.8 | 1.5 |
| A survey and an instrument, paths, limit 1,000 | 880 | 8.7 | 8.9 | 17 | 10 |
| A prefix of ten surveys, likewise | 1,000 | 5.9 | 65 | 111 | 54 |
| `has cast`, likewise | 1,000 | 7.1 | 12 | 25 | 13 |
| The two largest surveys, inodes | 0 | | 148 | 191 | 142 |
| The largest survey and the rarest instrument, inodes | 56,088 | 1.8 | 106 | 139 | 90 |
| The largest survey, inodes | 12.6 million | 1.2 | 156 | 215 | 120 |
| A prefix of unique values, inodes | 10.4 million | 12 | 1,738 | 1,780 | 1,549 |

| Aim | Seen | |
|---|---|---|
| 100 hits with paths, p99 under 100 ms | 5.9 ms | met |
| A rare tag and a huge one cost about what the rare one does | 0.6 ms more with paths, and 1.5 without | met |
| Two huge tags skip rather than decode | only where they lie apart by more than a list of 1,024 files, as a test shows. These surveys take turns by directories of 1,000, so both are decoded | **partly** |
| The first hit of any search in 50 ms | for all the rows above. But `cast=more-*`, 8 million values of only the newest files, took 0.9 to 1.0 s | **missed for wide ranges** |
| 50 million inodes a second, in fixed memory | 71 to 104 million in 55 MiB. At rest, `shoal search --count` gets 60 to 69 million through a mount, and `--inodes` prints 27 million | met |
| A million paths a second, in fixed memory | 460,000 to 670,000 in 56 MiB. At rest 680,000 to 910,000, and 590,000 to 680,000 through a mount. It is one thread | **missed** |
| 5,000 searches a second | 1,900, for 100 paths each, with p99 27 to 34 ms. The searchers, the server and the store share the eight cores | **missed here** |

[archive.md](archive.md#at-rest) goes on to three billion files. The journal has the reasons: [numbers](../decisions/043-numbers-in-the-index.md), [ranges and `not`](../decisions/044-ranges-and-not.md),
and [long answers](../decisions/045-long-answers.md).
