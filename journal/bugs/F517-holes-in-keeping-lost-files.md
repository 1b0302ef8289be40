# F517: holes in the fixes of F516 and F508

An independent attempt to break them found these. Those with a star were caused by the fixes. Each trial failed before its own.

| Trial | Cause | Fix |
|---|---|---|
| `backup-replaces-what-a-restore-took-after-a-tag`; `backup-keeps-the-older-version-of-a-failed-file`\*, `backup-without-its-list-copies-no-change`\* | A version counted as later by its `ctime` and the last run's time. But a tag moves the first, and a copy may be older than the second | It must have been written after the copy was made |
| `backup-drops-a-files-lost-tags-after-a-new-tag` | Equal contents were enough | It needs the copy's tags too |
| `bound-copy-empties-the-true-backup`, `backup-refuses-a-moved-directory`\* | A directory of `shoal up` was known by its path alone | It is known by its `cluster.toml` |
| `killed-backup-forgets-what-a-restore-took` | A closed directory's tags weren't kept | They are |
| `copying-back-closes-a-directory`\* | The keeper of a directory's attributes held that closed | It doesn't |
| `backup-by-a-mount-for-nfs-loses-a-mode`\* | Such a mount narrows modes | It is refused |
| `put-back-backup-keeps-a-stale-flag`\*, `backup-through-an-old-mount-disowns-marks`\* | Marks were only ever added, and one that 0.2.0 couldn't explain was a stranger's | They are removed too, and never count as a stranger's |

**Not reproduced.** One of 637 random backups, with 458 kills, took its own file for a stranger's after a kill and the deletion of its snapshots.

**Wrong guess.** We took "a new `ctime`" for "written", for the second time: see F514.

## F518: the marker outgrew its attribute

After many quick and interrupted runs the marker passed 1 KiB, which is all that a small ext4 has for one file's attributes. Every run then failed, with `--repair` too.
A marker that doesn't fit as JSON is now stored in binary, with only its last four attempts. A file for the intervals would be one too many in a copy that is called equal, and to merge them would hide a stranger's change.
The test is `backups-outgrow-a-small-attribute`. The cost: 0.2.0 refuses such a destination until a run without `--quick` has made the marker short again.
