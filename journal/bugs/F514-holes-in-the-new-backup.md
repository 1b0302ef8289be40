# F514: holes in the mended backup

An independent attempt to break [the backup with exceptions](../decisions/backups-with-exceptions.md) found these. Each trial failed four runs of four before its fix.

| Trial | Cause | Fix |
|---|---|---|
| `backup-misses-a-restore-in-the-same-term`, `drill-of-the-last-release-empties-the-backup` | An equal term was taken for the same leader, but a restored volume counts its terms again | The leader must have led since before the last run |
| `last-releases-backup-loses-what-a-restore-took` | An old marker has no history, so a missing snapshot looked harmless | Then any claim counts |
| `backup-loses-a-kept-file-to-chmod`, `interrupted-backup-loses-what-a-restore-took` | A new `ctime` was taken for new contents | A kept file gives way only to equal contents, or to a later `mtime` than its own |
| `backup-removes-the-good-copy-of-a-damaged-file` | A comparison doesn't know renames, and removed the former name of a file that it couldn't read | It removes nothing while any file gives `EIO` |
| `backup-opens-kept-files`, `comparing-backup-opens-a-directory-early` | A closed directory was opened with files beneath it that its original lacks | It is opened last, and not while lost files are kept in it |
| `backups-stick-once-the-destination-was-full`, `backup-sticks-on-its-own-name`, `unmovable-copy-stops-every-backup` | An unfinished run was tried again for ever | One that lacks room, or can't make a move, is given up for a comparison of everything |
| `replaced-directory-never-makes-room` | What had been set aside kept its room | It goes when room is short |
| `tags-on-the-top-stop-every-backup` | The top's tags left the marker no room | They make way |
| `backup-disowns-its-files-after-many-quick-runs` | The marker remembers 16 runs | The run after those looks through the destination |
| `user-hides-the-list-and-stops-updates` | Without the list, every differing file was foreign | Later versions replace them |

**Cost.** One `--quick` run in 17 takes a `stat` for each file.

**Wrong guess.** `backup-removes-what-a-restore-took` restarts the volume to make it look further on than before. That raised the term, and so hid the first of these.

## F515: a backup that 0.2.0 made of a claimed copy was refused

A marker of 0.2.0 doesn't say whether it is of the volume or of a claimed copy, and was taken for the volume's. Accepting it for any copy would bring [F502](F502-drill-empties-the-backup.md) back.
We thought that a copy doesn't record when it was claimed. But it has the number of its original's last node, and a snapshot's image lists the members. So the marker is the copy's if its snapshot was made among the copy's own nodes. If that snapshot has been deleted, it is still refused.
The tests are `last-releases-backup-of-a-copy-is-refused` and `drill-empties-the-last-releases-backup`.
