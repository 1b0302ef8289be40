# F812: import misread numbers, dates, quotes and its own export

**How it showed.** An independent test of searches found it. Each gave exit 0 and a wrong tag.

**Cause.** A point that may group thousands was doubted only beside a decimal comma. Few spellings of dates were known. The parser lets a later row's quote close a forgotten one. Values were tidied even if an export had written them.

**Fix.** With semicolons such a point is refused, unless another number in its column shows that points are decimal. Whatever looks like a date, and isn't one to the parser that searches use, is refused. A cell of several lines must be properly quoted. An export escapes values that would be tidied, and an import leaves those alone. An export whose values look like local dates or numbers is still refused without `--verbatim`, and an empty value still leaves the tag alone.

**Tests.** The four trials `import-takes-thousands-for-a-fraction`, `import-keeps-dates-that-no-range-finds`, `import-swallows-rows-after-a-quote` and `import-after-export-changes-tags`, and the manifest's unit tests. One of those had `1.250` alone among semicolons, and now has `0.125` beside it.

**Cost.** Some manifests that were accepted need `--decimal` or `--verbatim`.

**Wrong guesses.** At first an untidy value got one apostrophe in front. An independent test of the fix showed that a typed `'s-Gravenhage ` then lost its own (`import-drops-an-apostrophe`). Such values now go between two.
