# F409: `changes` showed a container names that it had never had

Found by an independent test of users' rights.

**How it showed.** It listed deleted names and tags from a directory that had since been moved into the container, and from under a mask whose directory had been made anew.

**Cause.** The way to the listed directory was checked for permissions, but not for the caller's root. And a cover was known only by the inode that is under it now.

**Fix.** The command is refused if the directory was outside the caller's mount in a snapshot, or under a mask. Each snapshot is judged by the masks of F408.

**Test.** The trials `changes-shows-names-from-outside-a-container` and `changes-shows-a-covered-directory`.

**Cost.** None that was measured.
