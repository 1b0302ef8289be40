# A backup applies changes in two halves that can each be repeated

## The problem

Make an ordinary directory equal to a snapshot, with no extra file; move what moved; go on after any interruption; refuse a directory that holds anything else.
Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the state lives | A `trusted` attribute of the top | A file would be an extra one. The snapshot's name alone can't say how far a run got on the destination's disk |
| Cycles of moves | Take all away into a staging directory, sync, record that, then put all in place | A log of steps needs a sync for each. Without the record between the halves, a second try takes a newcomer for the file that was to leave |
| A run that was interrupted | Finish it towards its own snapshot first | Going straight to a fresh one starts from a tree that no snapshot describes |
| Is a file that is there finished? | If it was born and last changed within a stretch of this run that was synced. Otherwise compare bytes | Size and `mtime` survive a rewrite, and a loss of power. My first idea, `ctime` alone, would trust an old file that this run had moved |
| Has somebody changed the copy? | A `stat` of every file there, and a comparison of those with a later `ctime` | Trusting it is `--quick`, which can't be the default: it would call a copy with a stray file complete |
| Which volume is it? | A one-way hash of the id | The id itself keys the checksums, and any user can read the status |

## Tested

Random histories, with runs killed at a drawn system call of 13 kinds. That notices both planted bugs: never recording the first half, and trusting size and `mtime`.
A loss of power is only imitated, by spoiling an unsynced file after a kill.

[A measurement](../measurements/backup-0.2.0.md) has the figures. The tree was a directory of a volume of 100 million files. No backup of all of those was made.

## What it costs, and what is left

- The default run takes time for the size of the destination, though not of the volume.
- One file that the destination can never take keeps the backup on its old snapshot, failing, until somebody mends the original and runs `--repair`.
- The changes are held in memory, and a changed file is copied whole by one thread. The walk knows which spans differ, but no line says so.
