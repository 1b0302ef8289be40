# 141: an imported cell is judged against its column

**Problem (G6).** Import took EXIF's `2024:03:01 09:30:00`, and among numbers `3009.7 m`, `11.98-` and `(11.98)`, with exit 0. No range found those files. It was the fifth such report, after F812, F820, F826 and F940. The earlier fixes had mostly added spellings to a list.

**The rule** (`tagging/manifest/census.rs`). The harm is that a range finds some of a column's files and silently misses others. So a column that is mostly numbers, or mostly dates, may have no other cell with a digit in it. The spelling of the stray doesn't matter.

| Rule | What is wrong with it |
|---|---|
| Refuse any text beside a number | `NA`, and any column of notes that has one `42` |
| A plain majority of numbers | `300`, `3009.7 m`, `11.98-`, `(11.98)` has a majority of text |
| Count whatever starts with a digit as a number | Short hashes: most start with a digit, and a few are all digits |
| **Count one number with something around it; count each digitless word once** | Chosen |

These were weighed on made-up columns, which are now the unit tests. No real manifests were at hand.
Versions and addresses are let through, and so are `B3` and `12A` among whole numbers. `54N` passes for such a name, which is the known hole. A column that is all `10 m` stays text: every range then finds nothing, which is noticed.

**Dates** (`format/spreadsheet/dates.rs`) that have one meaning are stored as ISO 8601. `01/02/2024` waits for its column to show the order. Two-digit years and named zones are still refused, by the old list, which remains for columns that have no good date to judge by. `2024.03.01` is refused and not converted, since it may be a version.

**A consequence that was nearly missed.** Respelling would have made an export and an import change the tag `2024/03/01`. So the reader of dates is beside the export's escaping, which puts such values between apostrophes. An export of a mixed column still needs `--verbatim` to be imported.

**Twenty faults.** Faults of rows, of files and of columns are gathered and sorted by row. Reading stops at the twenty-first, so an endless input ends. Faults of columns are then left out, since half a column could give false ones.

**Tried on 74 variants** of a small manifest, as people and spreadsheets save them. Five spellings of dates gave the same instants as the original. Brackets, a trailing minus, full-width digits and `#DIV/0!` were refused by name. Whole columns of serial numbers for dates, or of numbers with units, are stored as typed, since nothing in them says what they are.

**Cost.** Some manifests that were accepted need `--verbatim`, which holds for all columns. An option for one column would be the next step.

**Tests.** `import-takes-a-cameras-date`, the manifest's unit tests, and `e2e/import`. Unit tests that expected `March 5, 2024` and the like to be refused now have a named zone or a short year.
