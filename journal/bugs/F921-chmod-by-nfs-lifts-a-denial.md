# F921: `chmod o+r` by NFS lifted an ACL's denial

**Found by** an independent test of the exports.

**How it showed.** A user whom the ACL denied could then read the file on every node.

**Cause.** The fix for F904 showed the mode 640 as 600, so the client sent 604. That emptied the mask, and Linux skips an ACL whose mask is empty.

**Fix.** A mask that only seemed empty keeps the bits that others are given. So the group gets no more than it had, nor than everybody has. If that leaves none, the call gets `EPERM`. Keeping the whole mask would ignore a true `chmod 600`.

**Tests.** `chmod-by-nfs-lifts-a-denial`.

**Cost.** That rare `EPERM`.
