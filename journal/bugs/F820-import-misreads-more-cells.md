# F820: import misread a thousands comma, an address and ten spellings of dates

**Found by** an independent test of import.

**How it showed.** Among semicolons, `3,000` beside `212.5` became 3. With `--decimal comma`, `192.168.100.200` lost its points. Dates such as `Mar-24` and `20240331T093000Z` were kept, and no range found them.

**Cause.** Only doubtful points were held against the rest of their column. The exception for addresses came after the option had been applied. The pattern for dates lacked those spellings.

**Fix.** A doubtful comma is refused in a column that has decimal points. An address stays as it is, or is refused if its column also has numbers. The pattern has those spellings, but no list of them can be complete: `1.3.24` still passes for a version.

**Tests.** `import-takes-a-thousands-comma-for-a-fraction`, `import-takes-an-address-for-a-number`, `import-keeps-more-dates-that-no-range-finds`.

**Cost.** A version such as `2024.03.31` needs `--verbatim`.
