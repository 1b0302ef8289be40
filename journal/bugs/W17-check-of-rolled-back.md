# W17: the checker called a store clean that had recorded its own rollback

**How it showed.** A client had shown the store that it was an old copy, and it refused everybody. `shoal check --dir` said that the volume was clean.

**Cause.** The checker reads a stopped store's directory by itself, and never looked at that flag.

**Fix.** The offline disk reports it as its failure, and the checker lists that as `unrecoverable` and exits with 1.

**Test.** The trial `check-of-rolled-back`.

**Cost.** None.
