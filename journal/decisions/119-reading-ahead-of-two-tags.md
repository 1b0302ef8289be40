# Reading ahead of two tags

## The problem

One search in ten is for a survey AND an instrument, up to 1,000 paths. So p99 of all searches is about p90 of those, and the benchmark now reports the two kinds apart.
For the rarest instrument, a thousand matches take 225 of a survey's directories. On a large volume each of those falls in another leaf of the instrument's lists.
We counted round trips in a row ([79](079-a-search-in-four-round-trips.md)), and found three causes of long chains.

- **The wrong tag led.** The one whose next 64 entries reached furthest was taken for the rarer. A survey's files come in bursts, so that was the instrument.
- **The ends of lists were poor landmarks.** A list may hold several bursts, and only the leaf at hand was looked at.
- **The inner pages didn't say which leaf a seek needs.** A list's key is its last inode, and the bound between two leaves was the shortest one. A seek for an inode in a leaf's first list
  mostly went to the leaf before, found nothing, and read on. With 14 lists in a leaf, that is one seek in 14, however well the rest were fetched.

## The options

| Option | Verdict |
|---|---|
| Read all of both tags, in windows that double | No decoding is needed to plan it. But on three billion files we reckon 15 MB for a rare instrument, where 3.6 are needed. Not built |
| A second algorithm at the server: take the rare tag's files, and probe the other | As few trips, but a second place that must be exact, and no help to other filters or to long answers. Not built |
| **Preview the sparsest tag, and fetch the others' leaves over its files** | Chosen (`tags/scout.rs`). It only fills the cache, and replaces both earlier ways of reading ahead |

The leader of a round is the tag whose next so many entries reach furthest, by its lists' keys and lengths. The first round previews eight entries for each match that is wanted.
The next takes what the share of matches so far calls for, and half as many again. All sorted files are read side by side, a level at a time.

The index's leaves now have *tight* bounds, just above the key before. Any bound between two keys is valid, so the format is the same, and older files only lack the gain.

## Measured

Round trips in a row, and what was read. The counter is never too low, and is too high when one of several parallel chains runs ahead.

| In `tags/tests`, all cold, with pages of 1 KiB | Before | After |
|---|---|---|
| 60 bursts and a huge tag | 23, of 24 KB | 11, of 26 KB |
| The first 1,000 matches in 300 bursts and six sorted files | 315, of 72 KB | **14**, of 132 KB |

Then the main job by library with `--change-earlier`, on a fill of 40 million files by each build: 32 nodes, 30,000 files and 300 searches a second, 15 s. The server's cache was 8 MiB, to imitate a far larger volume,
and the leader answered. One run of each, so p99 is the fifth worst of 450. The second build also has [120](120-searches-away-from-a-busy-leader.md)'s upper pages.

| | Before | After |
|---|---|---|
| AND: round trips, p50 and p99 | 8, **29** | 8, **15** |
| AND: read, mean and p99 | 364, 1,739 KB | 448, 1,711 KB |
| Station: round trips | 7, 11 | 7, 11 |
| Station: read | 59, 145 KB | 78, 150 KB |

## What it costs

Reading too far ahead, and decoding the leading tag twice. **The bytes did not fall,** as we had hoped they would. We have not measured three billion files.
