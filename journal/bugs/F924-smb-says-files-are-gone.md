# F924: an SMB client was told that a dead mount's files didn't exist

**Found by** an independent test of the exports.

**How it showed.** `rm -f` exited with 0, and left the file.

**Cause.** The configuration's check passed on a dead mount. Samba then refused the share as missing, which Linux's client gives as `ENOENT`.

**Fix.** The check that came with F903 fails on a dead mount, so the client gets `EACCES`.

**Tests.** `smb-says-that-a-dead-mounts-files-are-gone`.
