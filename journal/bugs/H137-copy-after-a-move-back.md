# H137: after the fix of L44, trying a copy out could get the original refused

**How it showed.** An independent tester of that fix found it. The volume had moved away and back. A copy beside it was taken for a move.

**Cause.** A server asked only the places that had begun on the disk's line whether they still ran, and not one that the line had joined.

**Fix.** It asks every place that speaks for the line (`cluster/seen/places.rs`).

**Test.** The trial `copy-after-a-move-back`.

**Cost.** None.
