# L162: a backup whose id a server had never met passed for an accepted rollback

**How it showed.** An independent tester of the operator's tools found it. The backup was from before an earlier `--accept-rollback`, and the server was newer than that. It served the backup, and then refused the true disk.

**Cause.** Any unknown id of a known volume was taken for a later one.

**Fix.** The id that accepting draws holds the time. A server refuses an unknown id that is older than one that it knows (`cluster/seen/places.rs`).

**Test.** The trial `backup-from-before-an-acceptance`.

**Cost.** If a store's clock is behind the last acceptance, a new one is refused until it is set. A server that has only served an accepted copy refuses the original, unless that copy still runs or it is given another `--state-dir`. What an earlier build accepted has no time ([L21](L21-only-disk-rolled-back.md) says what follows), and images in Ceph have none.
