# A digest in front of each leaf

## The problem

With [four round trips](079-a-search-in-four-round-trips.md), a search for 100 paths still read 755 KB. Its files come from many nodes, so each is in another leaf, and it
wants some 30 bytes of each leaf's 8,000. The aim is 200 KB. On separate machines that was what broke: at 5,000 searches a second the stores sent 130 GB in 30 s,
searches took 600 ms, and ingest fell from 400,000 files a second to 140,000.

## The options

| Option | Verdict |
|---|---|
| Names and parents in a narrow tree of their own | Our first idea, and no use: scattered files still cost a page each, and a page is as large whatever it holds. It would also be one more item to commit and merge for each file |
| Leaves of 2 KiB | Each has sectors of its own, so they would be mostly padding ([11](011-pages.md)), and the inner pages eight times as many |
| The store picks the items out | It would have to know our pages, and Ceph can't |
| A cache of files' names in the servers | Nothing for the old files of a large volume |
| **A short digest at the start of the leaf's own block** | Chosen, and the only one that we built |

The digest has the *outline* of each inode in the leaf: type, name, parent, owner, mode and ACL. It is worked out from the leaf whenever that is written, so no operation, lock, ledger or merge knows of it.
The pointer says how long the *front* is that holds it.

**It must be verifiable alone,** or a reused block would give wrong paths. So the pointer's checksum covers the front, and the front holds the checksum of the rest. Whoever reads the whole block still checks every byte.

**It must not change any bound on space.** A block gets a front only if compression has saved that much, and only if the front is at most half of it. Without one, the whole leaf is read, as before.

The checker works each digest out again, and compares.

## Measured

The main job by library, on one very busy machine. One run of each.

| | Without | With |
|---|---|---|
| Read for a station, 120 nodes | 755 KB | **81 KB** |
| Read for a survey and an instrument | 1,158 KB | 118 KB |
| Written for each file | 572 bytes | 603 |
| Metadata kept for each empty file, 16 nodes | 46 bytes | **80** |
| Written for each of those | 146 | 185 |
| Metadata kept for each empty file with a random name | 98 | 101 |
| Read for a station of those, against the search before [79](079-a-search-in-four-round-trips.md) | 575 KB | 115 KB |

## What it costs

**Space, and for the smallest files much more than we guessed.** We expected 8 bytes a file. But a leaf of empty files with tidy names had just fitted one sector, and now takes two. With the index's 5 bytes
they keep 85, where the aim is 100. Leaves that had slack in their last sector hardly grow. Cutting leaves by their stored size would win that back, and is not built.

A search no longer notices damage in the rest of a leaf. Its answer is right all the same. The test that has a search find a damaged leaf now damages the front.

The format is now version 6.

## Planted bugs

| The bug | A test that fails |
|---|---|
| A front isn't verified | server: `a_cold_leaf_gets_into_the_status_when_a_reader_or_a_search_meets_it` |
| An outline lacks the ACL | e2e: `a_search_shows_what_its_caller_could_find` |
| A digest leaves tombstones out | format: `a_digest_has_each_inode_with_its_place…` |

None of the simulation's scenarios for searches caught these three. Most of them use pages of 256 bytes.
