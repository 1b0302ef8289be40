# 140: every bare key that starts with `@` is an attribute, or a mistake

**Problem (G5).** An independent test wrote a purge as `not @atime>2020`. The parser knew six attributes and took any other key for a tag. No file has that tag, so every file matched, with exit 0. `@ctime`, `@gid` and `@Mtime` did the same.

**Options.**

| | Why not |
|---|---|
| Refuse a list of likely names | The next slip isn't on it |
| Refuse a key that no file has | What an argument means would depend on the data |
| Keep a lone `@id=7` as a tag, and refuse it only within a query | `@nlink=1` would still give an empty answer with exit 0, and each later attribute would silently change the meaning of somebody's search |
| **Reserve the sign** | Chosen. A tag such as JSON-LD's `@id` now needs `--exact` or quotes, and the message says so |

`@ctime` and `@gid` are in the inode, so they are answered. `@atime` isn't: reads don't update it, so an answer would endanger a purge just as much.

**Beside 0.3.0.** A filter travels as text, and only from a command to its mount. Servers get tags and stretches of the index, so they aren't concerned.

- An older command writes the tag `@gid=7` bare, even for `--exact`. So the mount parses in the dialect of the protocol that the command named. It can't tell that command's slips from its tags, so the fix needs the new command.
- An older mount would take `@ctime` for a tag. The command finds out the mount's protocol anyway, and refuses before it asks. It quotes every key that starts with `@`, which both releases read alike.

**`time=2024-03-05`.** The manual said that a query's day is all of it, but this finds only that text. Making it a range was considered. A plain `key=value` is promised to be an exact tag: `survey=2024-03` would begin to find the survey `2024-03-05`, and `day=2024-03-05`, which the manual recommends because exact tags are fast, would lose the server's short cut. So the manual was corrected, and gives the form for a whole day. On a terminal an empty answer already suggests that form.

**Tests.** `unknown-attribute-matches-every-file`, `attributes-beside-the-last-release`, the parser's unit tests, and the random queries of `posix/attributes.py`. One unit test asserted the bug: that `@sizes=1` and `@inode=1` are tags.
