# N9: a pattern that matched nothing became a tag

**How it showed.** `shoal tag set qc=ok year=2025/*.parquet z.nc` set `year` on `z.nc`, and exited with 0.

**Cause.** Without `--`, a word with `=` was a tag unless a file of that name existed.

**The kind.** Any path with `=` that names no file: an unmatched pattern, a typo, a missing directory, or a path in first place because the tags were left out.

**Options.**
- Always demand `--` before files, or refuse every value with `/` or `*`. Both are sure, and break documented commands such as `unit=m/s`.
- **Chosen:** refuse a word that exists, lies in a directory that exists, is a pattern with a `/` or an extension, or looks like a path while the
  working directory has another name with that `key=`. The data decides only whether it is refused, never what it means. `--` settles it, now also when the names come from standard input.

**Limit.** A plain path such as `month=1/a.nc`, in a directory that has nothing like it, can't be told from `source=raw/a.nc`, and is a tag.

**Tests.** `path-taken-for-a-tag`, which failed before.
