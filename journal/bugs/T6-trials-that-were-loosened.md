# T6: three trials that were loosened

A review of the tests' history found these.

| Trial | What had changed | Now |
|---|---|---|
| `chown-leaves-set-user-id` | Three clusters share its 1,500 races, so each race may take three times as long | The former trial is back as `chown-races-in-one-cluster`. On a busy machine it ran out of its 100 s, so it is expected to fail, as H670. [T603](T603-slow-machine-and-long-races.md#the-trial) has the cause |
| `untraced-sqlite-by-turns` | It was marked as a race, so no landing tested H211's fix | It is as strict as ever, and still in the soak. `untraced-sqlite-seldom-fails` allows 4 failed inserts of 120, and runs for each landing. `96f414a`, which lacks the fix, had 10. This build had none in five runs |
| `unlink-among-many-reaps` | Likewise, for H173's fix | Unchanged. Without the fix it failed in only two runs of seven, so a looser form would guard little |
