# F939: a refused `mv` by SMB deleted its target (partly open)

**Found by** an independent test of the exports.

**How it showed.** `mv` of an immutable file gave `EACCES`, and the file that it would have replaced was gone.

**Cause.** When a rename is denied, Linux 6.1's client deletes the target and tries again.

**Fix.** On a mount for SMB, a rename that the volume denies gives `EROFS`, which the client takes as final.

**What is left.** Samba itself denies a move out of a directory that the user can't write, so no rename reaches the mount. That deletes the target on ext4 too.
Samba also denies a rename onto a file that is open. The client then marks the target for deletion, and is denied again. So `perl -i` loses both versions, as a later independent test found, and it does on ext4 too.

**Tests.** `smb-refused-rename-deletes-the-target`. `smb-denied-rename-deletes-the-target` and `smb-rename-over-an-open-file-deletes-it` are expected to fail.

**Cost.** A misleading error number.
