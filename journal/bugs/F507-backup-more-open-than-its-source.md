# F507: the copy was more open than its source

**How it showed.** An independent test of backups found it. A review found the second case. Users read files of a directory that had just been closed, or that lay beneath a closed one.

**Cause.** Directories got their modes last, and those above the source weren't looked at.

**Fix.** Whatever changes its owner, mode or ACL is first closed to all, as is a directory that moves. Directories are opened deepest first. If one above the source bars any user, one above the destination must do the same.

**Tests.** `backup-fills-a-directory-before-closing-it`, `backup-opens-a-closed-directory`.

**Cost.** Such directories of the copy are closed until the run ends. Some destinations that were accepted are refused.
