# W143: a tag in quotes changed its meaning beside a bare `and`

**How it showed.** An independent tester of the clients found it. `shoal search DIR 's=x ' and a=1` searched for `s=x`, without the space. `'s=North Sea' and a=1` exited with 2.

**Cause.** The arguments were joined and read as a query. The fix of [W60](W60-quoted-part-of-a-query.md) kept only those whole that were queries themselves.

**Fix.** An argument that is a tag by itself, and would need quotes in a query, gets them before the join (`cli/src/query.rs`). Pieces such as `'b=2 )'` still work, since they are left alone where only that makes a good query. `--query` is as before.

The first fix preferred the pieces. An independent tester showed that a quote could then open in one tag and close in another. A value with a misplaced `..` or `*` is still refused there, as the slip that it usually is.

**Test.** The trial `quoted-tag-in-a-query`, seen to fail.

**Cost.** A slip in quotes, such as `'a=1 b=2' and c=3`, is now a tag that no file has, as it is without the `and`. A terminal is told so.
