# The requests of a new file

## The problem

By mount, the main job's cost is its FUSE requests. We counted 8.1 for a file, believed that the kernel needs 6.3, and saw a `GETATTR` for many new files.

## What they are

From the mount's log of requests: four nodes, 15 s, 60,000 files, two runs.

| Request | For a file | Could it go? |
|---|---|---|
| `SETXATTR` | 3.34 | One for each tag |
| `CREATE`, `WRITE` | 1.99 | No |
| `LOOKUP` | 1.07 | The kernel looks up a name before it creates it, and with `O_EXCL` trusts no cache |
| `RELEASE` | 1.00 | Every `CREATE` has one. The caller doesn't wait for it |
| `GETATTR` | 0.55 to 0.59 | See below |
| `FORGET`, `MKDIR` and the rest | 0.2 | |

So **the floor is 7.3, of which a program waits for 6.3.** A profile of the nodes, with own directories only, has 64% of their time in the kernel, and 51 of those 64 in waking and switching threads.
No function outside the kernel has more than 2%. We found nothing there worth a change. Programs that need more have `shoal run`.

## The GETATTR

It isn't of the new file, but of its directory, twice, whenever that is busy ([05](005-busy-directories.md)). A busy directory's times read as "now", so the kernel may keep none of its attributes, and it needs its permissions.
A writer's own directory becomes busy when another node deletes a file in it at the wrong moment. It then *stayed* busy until it was full, since its one writer kept changing it.

| Option | |
|---|---|
| Let the kernel keep the permissions but not the times | A FUSE answer has one timeout for both |
| Keep both, briefly | A program that watches the directory's time would miss changes |
| End it when only one node has used the directory for `busy_time` | Built: "Let a directory stop being busy when only one node uses it" |

Heartbeats had to name the directories that a node only passed through, or one writer beside one reader would have gone in and out of being busy. `GETATTR`s for a file, in two runs each:

| | Without | With |
|---|---|---|
| 4,000 files a second for 15 s | 0.59, 0.55 | 0.52, 0.53 |
| 1,600 a second for 45 s | 0.40, 0.34 | 0.33, 0.30 |

That is under 1% of all requests, for a new field in every heartbeat and a second rule for being busy, so we took it out again. A directory is filled in a few seconds, and most of that is over before it could be
seen to have one user. The share also falls by itself as a run goes on, since deletions are spread over ever more directories that nobody is filling.
