# U19: a class of characters found nothing, and `@offline` was text

**Found by** a review.

**How it showed.** `@name=x[[:digit:]]` didn't find `x1`, and wasn't refused. A Python table's `@offline` was the text `'false'`, which Python takes for true.

**Cause.** The library for patterns has no named classes, and took this one for a set of letters. Tables passed every cell of text on as it was.

**Fix.** Such a class is refused, with advice. Its meaning depends on the locale, so matching it would be a guess. The column holds booleans.

**Tests.** `name-with-a-class-of-characters`, `table-has-offline-as-text`.

**Cost.** A program that compares the column with `"true"` must change.

**Not tried.** The review also suspected that a busy directory's time shows a change which is then lost. That `jq` rounds snapshots' inode numbers is in [snapshots.md](../../docs/snapshots-and-backup.md).
