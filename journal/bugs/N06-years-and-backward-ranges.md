# N6: a year found no dates, and a backward range found nothing

**How it showed.** `time=2023..2025` gave an empty answer with exit code 0, `not time<2025` gave every file, and `lon=170..-170` gave none.

**Cause.** A range was of numbers if all its bounds were, and only otherwise of dates. Nothing compared its ends.

**The kind.** A range that a person reads one way and the parser another: a year, a day without hyphens (`20240301`), a year
beside a month (`2023..2024-06`), a file whose value is only a month, ends in the wrong order, and an impossible or misspelt date
(`2024-02-30..`, `2024/03/01..`). The last two were worse as a lone argument, which fell back on being an exact tag.

**Options.**
- Choose by the values that the key has. Rejected: an argument's meaning must not depend on the data.
- Have the parser write `numbers or dates`. Rejected: it doubles the count of conditions, so some queries of under 64 would be refused.
- Let a backward range wrap round. Rejected: right for longitudes, and a silent wrong answer for swapped depths.
- **Chosen:** one range has both readings where its bounds allow, and covers two stretches of the index, as a prefix already did.
  A range whose bounds all look like numbers or dates is never taken for a tag, so it is answered or refused.

**Cost.** A range with four-digit bounds, such as `depth_m=1000..2000`, seeks once more in each sorted file, and its
pointers cover the key's larger numbers too. Not measured. `span=3..1` as a tag now needs `--exact`, as `span=1..3` did.

**Tests.** `year-in-a-range` failed before. The filter's unit tests have the other cases.
