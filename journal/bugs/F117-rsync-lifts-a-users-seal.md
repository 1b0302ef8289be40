# F117: `rsync` lifts a user's seal

This is open, and no fix has been tried.

**How it showed.** An independent test of clients found it. After SIGTERM to a user's node, `rsync -a --remove-source-files` moved files onto the bare directory, with exit 0.

**Cause, from reading.** A user's seal is only a mode, and `rsync` gives itself rights to any directory of its own that it must fill.

**What is left to try.** Leave the mount dead, as after SIGKILL, which holds in the trial's control.

**Tests.** `rsync-lifts-a-users-seal`.
