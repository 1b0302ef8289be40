# W45: Python stored some numbers and dates as text that no range finds

**How it showed.** An independent tester of the clients found it. A NumPy month or year, a `Fraction` and a numeric `Enum` were stored as `2024-03`, `1/2` and `Flag.GOOD`.

**Cause.** Each was stored as `str` gives it.

**Fix.** A month or year is stored as its first day, and the others as an integer or a float (`python/shoal/_values.py`).

**Test.** `test_every_kind_of_number_and_date_is_found_by_a_range`, seen to fail.

**Cost.** None. Tags that were stored before stay as they are.

**Two more.** An independent tester of the fix found the same for a month in a NumPy array of no dimensions, and for an `Enum` of `Decimal`s. They are stored as their values now.
`test_a_month_in_an_array_and_a_decimal_in_an_enumeration_are_stored_as_their_values` was seen to fail.
