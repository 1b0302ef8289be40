# W410: a leap second compared as the second before it

**How it showed.** An independent tester of the clients found it. A file had `time=2016-12-31T23:59:60.2Z`. A search for `time>2016-12-31T23:59:59.5Z` missed it, and one for `time<2016-12-31T23:59:59.5Z` gave it.

**Cause.** The library that parses dates reads second 60 as 59 (`format/filter/time.rs`).

**Fix.** Each second has twice the room in a `Moment`, and a leap second takes the upper half. So it comes after second 59, and within its own minute and day. The text says which of the two it is.

**Test.** The trial `leap-second`, and three cases in `format/filter/tests.rs`: with offsets, without colons, and before 1970.

**Cost.** None. The index holds dates as text, so no format changes.

An independent tester compared 500 random ranges over 1,200 dates of many forms with a model, and all were right, where 43 were wrong without the fix.
