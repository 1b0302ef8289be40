# F805: at a quota, `cp` over a file left it empty

**Found by** an independent test of quotas.

**Cause.** Use can be beyond the limit, by the last write or because the limit was lowered. Truncating a small file then frees no room for writing it again.

**Fix.** Until it is closed, a truncated file may grow back to its former size (`node/quotas/overwrites.rs`). That alone would give the bytes twice if another file took them meanwhile. So use must also stay within what it was before, or 1 MiB beyond the limit.

**Tests.** `overwriting-at-a-quota-empties-the-file`, `overwriting-gains-no-quota`.

**Cost.** A few bytes of memory for each such open file.
