# F114: a stranger's write left a set-group-ID bit

**Found by** an independent test of the mount.

**How it showed.** A file of mode 2766 kept its bit when another user wrote to it, and `chmod g+x` then made it a set-group-ID program.

**Cause.** The bit was cleared only if the group could run the file. Since 6.2, Linux also clears it for a writer outside the group.

**Fix.** Writes, copies, allocations, truncations and `chown` share one rule, `Writer::clear_set_id`. A caller whose other groups can't be seen counts as outside them.

**Test.** The trial `write-leaves-set-group-id`.

**Cost.** The caller's groups are read for each change to such a file.
