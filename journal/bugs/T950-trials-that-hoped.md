# T950: trials hoped for what they could have waited for

**Found by** a review of the gate's trials, after [one had failed CI by chance](T940-a-trial-needed-one-claim-to-win.md), and by repeats with three to four tests on each pair of cores.

**How it showed.** On crowded cores `unseen-seek-on-a-paused-node`, an expected failure, passed once. The others were found by reading. The product was right in each.

| Which | It hoped that | Now |
|---|---|---|
| `leader-loses-long-packets`, `paths-from-a-deposed-leader` | the first server wins an election that both stand in | The second stays down until the first leads |
| `unseen-seek-…`, `starved-rename-…`, and their expected failures | a caller asks, and gets its answer, within 0.2 or 0.3 s each | They wait for each, by the caller's stack and state |
| `smb-listing-cut-short-by-a-dead-mount` | a listing has begun and not ended after 0.5 s. It had as few as 25 names of 20,000 | The node is killed once Samba has read the directory twice |
| `two-claims-split-a-copy` | one of four claims wins | If none does, one that is given again must |
| `search-misses-a-busy-directory` | 101 searches fit into 20 s | It goes on until it has made that many |
| Every `kill -STOP` in a trial | the process has stopped when that returns | It waits for that, as the e2e tests do |
| `end` in `claims.sh` | a process with one thread left has given up its port and its disk | It waits for the zombie |
| `unseen_mount` | its child is no longer a shell when it is killed | It waits |
| Seven that damage a leaf | a merge has come within a sleep | They also wait for an empty backlog |
| Eight others | a lock is held, a program runs, a mount is there, a process has ended or a line is logged within a sleep | They also wait for that |

No verdict, limit or workload is looser, and no sleep is shorter. `once`, in `common.sh`, does the waiting.

**Times against limits,** from two full runs.

| Test | It took | |
|---|---|---|
| `tar_unpacks_a_real_tree` | 133 and 162 s of 240 | It makes three passes over 11,000 files, one call at a time. Release 0.2.0 is no faster. The two that only read now run side by side |
| `rename-wins-twice-on-a-moved-mount` | 68 s of 100, and 89 on crowded cores | Four of its processes only spin, and it had three cores. It now has six |
| `chown-leaves-set-user-id` | 32 and 47 s of 100 | Three clusters on six cores. It ran out of time on four crowded ones. Unchanged |
| `shared-prefixes-of-format-7` | 97 and 118 s, of which one step has 100 | That step's share wasn't measured. Unchanged |
| `many-conditions` | 229 and 265 s | Only its waits have a limit. The longest was 85 ms of 3,000 |
| `hard-linked-copies` | 273 and 311 s | Nearly all is set-up, which has 900 s. Its searches take 2 s of 200 |

**Wrong guesses.** That `long-appends-interleave`, `working-directory-gone-during-a-remote-exchange` and `mounts-beneath-both-exchanged-directories` can pass by luck. In ten crowded runs each showed its bug at once: in the first of 8 turns, within 2 s of 15, and in 16 or more of 20 mounts.

**Cost.** None.
