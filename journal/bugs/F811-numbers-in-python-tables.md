# F811: Python's tables misjudged numbers

**How it showed.** An independent test of searches found it. `1e-120` made a column text, and `007.1` and `007.10` became one value.

**Cause.** The pattern allowed two digits of exponent, and a leading zero before a point.

**Fix.** A value is a float if it has no leading zero, and a float makes it neither zero nor infinite.

**Tests.** `tiny-number-makes-a-column-text`, `table-merges-codes-with-leading-zeros`.

**Cost.** A column with a value such as `07.5` is now text.
