# N5: a busy directory's times changed when it didn't

**How it showed.** `tar` said "file changed as we read it" of a directory whose writers had ended and synced. While a directory was busy, and for a second or nine afterwards, `stat` gave its times as
"now" and its link count as 1 ([entry 5](../decisions/005-busy-directories.md)). So they differed between calls and between nodes, and later stepped back.

## The options

Exact times need word from every writer. The trouble is that Linux sends the same `GETATTR` for `stat` and for each check of permissions, two or three times for every create.

| | Verdict |
|---|---|
| Be exact once this node hasn't written for a moment, or after a sync | It mends the trial. A program that creates a name and then calls `stat` twice still sees two times |
| Recall the writers at every `GETATTR` | Right, and busy directories are gone: see the last column below |
| Keep the time at the leader | A round trip for each change and each `GETATTR`, and state to rebuild after a failover |
| Tell the two apart by the caller's path | Links, bind mounts and `..` each need a rule, and a wrong guess is a wrong answer |
| **Recall the writers unless the caller is seen to be checking permissions** | Chosen (`fuse/passers.rs`) |

The caller's system call shows that for the usual writers. For a `stat` that only passes through, its kernel stack does. Any doubt gives the exact answer, so only speed depends on seeing callers.
After a recall the node holds the directory shared, and answers exactly with no message until somebody writes again.

## What it costs

Files a second, by four nodes in one directory, all on two cores of a crowded machine. Three runs of each, by turns:

| | `open` | `stat` of the name, then `open` | `stat` of the directory, then `open` |
|---|---|---|---|
| Before | 9,400 to 12,300 | 7,400 to 8,000 | 8,100 to 10,000 |
| By the stack alone | 6,900 to 7,200 | 4,900 to 5,600 | 220 to 240 |
| By the call first, as chosen | 7,600 to 7,900 | 4,400 to 5,700 | 190 to 210 |

A writer that calls `stat` on the directory itself before each file, as `os.makedirs(exist_ok=True)` does, has every other writer commit each time. So does any path through the directory on a mount that can't see its callers.
Asking the writers for their stamps without a commit would cut that to a round trip, and [was built later](../decisions/adding-up-stamps.md). A `stat` of a busy directory also waits for a silent writer's lease, where it used to answer at once.

## Tests

The trial `tar-after-two-writers`; `directories::a_busy_directorys_times_change_when_it_does_and_only_then`; and `a_path_through_a_busy_directory_waits_for_none_of_its_writers`, which holds the cheap answer.
