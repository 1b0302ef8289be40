# F810: Python lost a change at Ctrl-C, and opened the wrong directory of a snapshot

**Found by** an independent test of the clients.

**How it showed.** `changes()` gave one change fewer for each interrupt. After two renames, `open_snapshot` gave the files of the directory that had had the present name.

**Cause.** The iterator took a change from the compiled part, and then ran lines of Python, in any of which a handler can raise. `open_snapshot` went by the path.

**Fix.** The iterator is compiled, as that of searches is, and lets go of a change last. `open_snapshot` finds the directory by its inode number.

**Tests.** `python-changes-lost-at-ctrl-c`, `python-snapshot-of-a-moved-directory`.

**Cost.** A directory that was deleted and made again isn't in the snapshot. Open its parent to read the former one.
