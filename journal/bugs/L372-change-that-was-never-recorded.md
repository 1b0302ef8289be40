# L372: a mount didn't try again to record where it had changed files

**How it showed.** An independent tester filled the state directory during one sync, and emptied it soon after. L304 then came back.

**Cause.** The commit counted as recorded before the record was written.

**Fix.** It counts only afterwards, so the mount tries again each second (`cluster/seen/mounts.rs`).

**Test.** The trial `move-while-the-notes-have-no-room` fails without the fix.
