# Numbers sort by a rank in front of their text

## The problem
Ocean data is found by depth, position and time, so `lat=54.1..55.3` has to be one stretch of the index. But tags are extended
attributes: they have no types, any program may set them, and `=` has to go on comparing bytes. As text, 10 sorts before 9 and -1 before -2.

## The options
| | A range reads | Costs |
|---|---|---|
| Sort as text, and judge every value of the key | the whole key | nothing |
| Store the number instead of its text | the range | `5`, `5.0` and `05` become one tag, so `=` and `shoal tags` are wrong |
| A second entry for each number, under a hidden key | the range | twice the entries to commit, compact and balance in the ledger |
| **One entry, with a rank in front of its text** | the range | six bytes for each distinct number |

The second is wrong, and the third is the fourth plus a copy, so neither was built. The first is what `lat=-90..90` does today, and the
index without ranks is what values such as `54.12345N` get. So both can be measured with commit `c87aabd`: 100,000 files with random
latitudes of five decimals, tagged through a mount and compacted into one file. Times are the node's CPU, the mean of nine searches.

| | As text | Ranked |
|---|---|---|
| A range of 644 files | 69 ms, and growing with the key | 1.9 ms |
| The index, in bytes an entry | 8.9, with the extra letter | 14 |

That is the worst case for size: a value that many files share pays for its rank once a list. The main job has no numbers.

## The rank
It is the top four bytes of the nearest `f64`, flipped to sort as numbers do, behind two bytes that no escaped text can start with
(`format/tag.rs`). Four bytes order about six digits. They needn't do more, because the rank only says where to look: each value in
the stretch is then compared with the bounds *exactly*, digit by digit where the `f64`s tie, so that serial numbers and times in
nanoseconds work. All eight bytes would add four that don't compress to every unique number.

## Dates have no rank
ISO dates already sort as text, but for their offsets, which move one by less than 26 hours. So a range reads that much more at each
end, and judges each value as a moment.

## What it costs
- Numbers no longer sort by their spelling, so a prefix that could start a number reads all the key's numbers: `lat=54*` took 54 ms.
- Numbers that share their first six digits are in one stretch, in order of text. For seconds since 1970 that is 17 minutes, so a narrower
  range still reads that much, and `shoal tags` may list such neighbours out of order.
- The bytes of a numeric tag changed, and with them the format's version.
