# Searching by size, time, owner, type and name, and printing tables

**The problem.** Search knew only tags and gave only paths. `find -size` took 49 s for 200,000 files, and fetching the tags of 1,000 hits took 4.5 s.

## Where the candidates come from

| Option | Outcome |
|---|---|
| Index attributes as tags | Rejected by reasoning. Every write would change two postings, on the main job's path |
| Look every inode number up, as `not` by itself did | It needed no code, but it makes a key, a trail and a decoded inode for each file. Kept for pages that a scan can't read |
| One merged scan of the main tree, its middle level and the runs | Not built. It needs its own rules for views, damage and the node's uncommitted changes |
| **Scan each tree by itself, for candidates only** | Chosen. A file is a candidate if any version of it may match, and the code that judges every other hit tries it again. A hit is read twice |

Beside tags, the index is asked for the filter with each attribute replaced by whatever lets more through (`without_attributes`).
For exact tags that is the leader's usual short cut, with whole leaves read in place of their digests.

## What a query means

- **A file that the caller can't read is found by its attributes,** as by `find`. Its tags count as unknown, in three-valued logic. The simpler rule, that any tag in a query needs read permission, would let `A or B` find less than `A`.
- **`@name` is tried only on names that the caller can reach.** Trying it on all would let a user spell out a hard link's name in a closed directory, a letter at a time.
- **A directory's time isn't in its inode** while nodes share it, so its stamps are read. A query or column with `@mtime` first commits the node's own changes, since those stamps aren't laid over a view.
- **`1M` is 2²⁰,** as for `find` and `ls`. The `bytesize` crate alone would have made it a million.
- **Inode numbers got a command, `shoal paths`.** A sixth key, `@inode`, would have changed what an existing tag's search means, and a search gives one path for a file where all are wanted.
- **An older mount would read `@size>1` as a tag,** and answer wrongly. So such searches use a new kind of request, which it refuses.

## Tables and explanations

Cells come from the read that tries the file, so a row always meets the query. Quoting a cell doesn't stop a spreadsheet from running it, so formulas get an apostrophe.
Escaping all that starts with `-` would turn southern latitudes into text, so numbers are spared. Values that look escaped are escaped again, which makes the rule reversible.

An empty answer is explained by the program that asked, through further searches in the caller's name. Doing it in the node would have been faster, but would have been a second place that must get permissions right.
It stops after two seconds, and says nothing that an unfinished search hasn't shown.

## Measured

Two runs of `bench/searches`, with 3 million files, a `dev` build, and the whole cluster on two cores of a crowded machine.

| | Aim | Seen |
|---|---|---|
| A size beside a tag of 100 files | Nothing more | 18 and 10 ms, as without the size |
| A size alone | 20 million files a second | **2.8 and 3.8 million: missed** |
| A name alone | Likewise | **2.3 and 2.7 million: missed** |
| Four columns of 666,000 hits | 200,000 rows a second | 196,000 and 283,000 |

A scan is one thread, which fetches, verifies and decompresses every leaf that has inodes. Skipping leaves needs [summaries in their parents](a-small-directory-is-listed.md#what-was-not-built).
