# F506: a backup onto XFS revived an ACL, or failed

**How it showed.** An independent test of backups found it. A user read a file in the copy after losing that right on the volume.

**Cause.** XFS lists each ACL again as `trusted.SGI_ACL_*`, and those were copied and removed like any attribute.

**Fix.** They are left alone on both sides, and the ACL is read back.

**Tests.** `backup-onto-xfs-revives-an-acl`, `backup-of-acls-onto-xfs-fails`.

**Cost.** None.
