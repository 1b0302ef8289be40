# U19: a class of characters finds nothing, and `@offline` is text (open)

A review saw the first two by hand. No fix was tried.

- **`@name=x[[:digit:]]` doesn't find `x1`, and isn't refused** (`name-with-a-class-of-characters`). Patterns know ranges, but no named classes. They should match those, or refuse them.
- **A Python table's `@offline` is the text `'false'`,** which Python takes for true (`table-has-offline-as-text`). The column should hold booleans.
- `jq` rounds snapshots' inode numbers, as [snapshots.md](../../docs/snapshots.md) warns. That wasn't run.
- That a busy directory's time shows a change which is then lost wasn't tried.

The two trials are expected to fail.
