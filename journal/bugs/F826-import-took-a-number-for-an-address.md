# F826: import took a number for an address

**Found by** an independent attempt to break [F820](F820-import-misreads-more-cells.md)'s fix, which caused it.

**How it showed.** With `--decimal comma`, a column that had `1.200.100.150` and `2.500.000.000` was refused, and no option imported it. Without, the first could stay text, which no range finds.

**Cause.** Each cell was judged by itself, and that one is an IPv4 address too.

**Fix.** The column decides, once all rows are read, and the second pass converts. With `--decimal comma` such a cell is a number if its column has numbers and no plain address. 0 and -1 don't count, since they may stand for a missing address. A column with both is refused. So is the cell among numbers and semicolons without the option, as `2.500` is.

**Tests.** The trial `import-takes-a-number-for-an-address`, and `its_column_tells_an_address_from_a_number`.
