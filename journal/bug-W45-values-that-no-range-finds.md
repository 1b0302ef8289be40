# W45: Python stored some numbers and dates as text that no range finds

**How it showed.** An independent tester of the clients found it. A NumPy month or year, a `Fraction` and a numeric `Enum` were stored as `2024-03`, `1/2` and `Flag.GOOD`.

**Cause.** Each was stored as `str` gives it.

**Fix.** A month or year is stored as its first day, and the others as an integer or a float (`python/shoal/_values.py`).

**Test.** `test_every_kind_of_number_and_date_is_found_by_a_range`, seen to fail.

**Cost.** None. Tags that were stored before stay as they are.
