# H601: the status didn't say that a disk is old

**How it showed.** An independent check of the witnesses' design found it. The only server had exited because an added disk was old, and the status said only that the volume waited for that server.

**Cause.** Only servers compared the disks.

**Fix.** If it finds no leader, the status compares them itself. Having the server leave its reason with the store was rejected, since that goes stale.

**Test.** The trial `status-beside-an-old-added-disk`.
