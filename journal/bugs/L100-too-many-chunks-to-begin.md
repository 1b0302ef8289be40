# L100: on a full volume, compaction chose more chunks than it could begin with

**How it showed.** A developer saw it by reading. On a volume like [L73's](L73-held-backlog-of-format-7.md), with 31 large chunks, no compaction ever began, though one of fewer chunks had the space.

**Cause.** The lane took as many chunks as the spare space could hold twice. It then asked whether that job could be finished, which takes a slice's space too, and waited if not. So it waited whenever space was what limited the job.

**Fix.** Both questions are answered by one sum (`Intake` in `server/compact/slices.rs`).

**Test.** `where_only_some_chunks_fit_those_that_are_chosen_can_be_finished` in `server/compact/lanes.rs`. That volume's compaction now begins.

**Cost.** None.
