# F419: a repair's list named the wrong `lost+found`

Found by an independent test of the operator's tools.

**How it showed.** With a `lost+found` that wasn't root's alone, files went to `lost+found+`, but each line said `lost+found`.

**Cause.** The list was made first, with a fixed name, and the directory was chosen afterwards.

**Fix.** The survey chooses it, so `--dry-run` is right too. `--json` has it as `found_in`.

**Test.** The trial `repair-lists-the-wrong-lost-and-found`.

**Cost.** None.
