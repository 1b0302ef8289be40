# F814: a formula ran from the middle of a cell

**How it showed.** An independent test of searches found it. LibreOffice split `cast;=6*7` at the semicolon.

**Cause.** Only a cell's start was escaped. Quotes don't help, since a reader with another separator ignores them.

**Fix.** Each part after a semicolon, tab or line's end is escaped like a cell.

**Tests.** `formula-after-a-semicolon`, `no_part_of_any_short_value_is_a_formula_and_each_reads_back`.

**Cost.** More cells have apostrophes.
