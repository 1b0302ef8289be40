# H136: with a large `trim_step_spans` and a small journal, `rm` ended the mount

**How it showed.** An independent tester of the cluster's core found it. The commit that freed a scattered file was too long for the journal, and the node lost its unsynced changes.

**Cause.** Only that setting bounded a step.

**Fix.** The longest commit bounds it too (`node/fs/contents.rs`).

**Test.** The trial `long-trim-step`.

**Cost.** None.
