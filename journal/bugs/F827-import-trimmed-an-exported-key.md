# F827: import trimmed an exported key

**Found by** an independent test of import, in 400 random round trips.

**How it showed.** A table's column for the key `depth `, with its space, overwrote the tag `depth`.

**Cause.** The export protected values that an import would tidy, but not keys.

**Fix.** Keys and values are escaped by one rule.

**Tests.** `import-after-export-changes-a-key`.

**Cost.** In CSV such a key's header is between apostrophes.
