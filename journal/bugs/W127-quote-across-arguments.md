# W127: a quote in one argument of a search closed in another

**How it showed.** An independent tester of the fix of [W143](W143-quoted-tag-in-a-query.md) ran `shoal search . "s='t Zand" or s=../raw or "s=5'"`. It found nothing and exited with 0, though `s=../raw` is a mistake there.
`'(z=1' or "s='t Zand" or "s=5'" or 'z=2)'` missed its two files. It was so before that fix too.

**Cause.** If the parts made no good query as tags, all were taken as pieces. The two apostrophes then made one value of all that lay between them.

**Fix.** A part that leaves a quote open is never a piece (`cli/src/query.rs`). It is a tag if it can be, and otherwise a mistake. `--query` takes no part for a tag, and is as before.

**Test.** New cases in the trial `quoted-tag-in-a-query`, seen to fail.

**Cost.** A query that the shell has split within its quotes, such as `$q` for `site="North Sea" and a=1`, now exits with 2. Write `"$q"`, or add `--query`.
