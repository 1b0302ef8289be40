# H180: one mistyped `shoal up --store` made every later start fail

**How it showed.** An independent tester of the disks found it. After that command had rightly failed, a plain `shoal up` and `shoal check --dir` failed in the same way, until `cluster.toml` was edited.

**Cause.** `up` recorded the names before it tried them, and since the fix of [W135](W135-check-after-an-added-disk-moved.md) it keeps what is recorded.

**Fix.** New names are recorded only once the volume has been opened with them (`cluster/up.rs`).

**Test.** The trial `up-with-a-mistyped-store`.

**Cost.** None.
