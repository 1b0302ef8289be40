# W60: a query in quotes lost its grouping beside a bare `and`

**How it showed.** An independent tester of the clients ran `shoal search DIR 'a=1 or b=2' and c=3`, and got a file that lacks `c=3`.

**Cause.** A bare `and`, `or` or `not` shows that the shell has split one query, so the arguments were joined with spaces. The quotes were gone by then, and `and` bound to `b=2` alone.

**Fix.** An argument that is a query of several conditions gets parentheses first (`cli/src/query.rs`).

**Test.** The trial `quoted-part-of-a-query`, which fails without the fix.

**Cost.** Such an argument is nested one level deeper.
