# F936: an SMB session with a lost lock entered the next mount

**Found by** an independent test of the exports.

**How it showed.** A client held a lock file while the gateway's node restarted. It listed another share, and then overwrote a node's synced update with no error. While the mount was stopped, the same look made `rm -f` exit with 0 and leave the file.

**Cause.** A session that holds locks is spared, so that it goes on getting errors from the dead mount. That relied on Samba's working directory. Samba enters the share's path again after each use of another share, and found the new mount or the bare directory there.

**Fix.** Each mount gets a directory of its own, and the share's path is a link to that. Samba resolves the link when a client connects, so a session can only ever reach the mount that it began on. The bare directory is closed to users, and is removed with its mount.

**Not taken.** The new mount could refuse the spared processes by their numbers, but that is one more way of watching callers.

**Tests.** `smb-second-share-revives-a-lost-lock`, `smb-second-share-says-that-files-are-gone`.

**Cost.** One more line in the unit. `df` shows the directory's own name.
