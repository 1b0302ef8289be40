# F932: two `chmod`s by NFS lifted an ACL's denial

**Found by** an independent test of the exports, in the fix for [F921](F921-chmod-by-nfs-lifts-a-denial.md).

**How it showed.** After `chmod u+x` and `chmod o+r` by NFS, a user whom the ACL denied could read the file on every node.

**Cause.** The first call stored the narrower mode that clients see, which emptied the mask. F921's fix looked only at masks that weren't empty yet.

**Fix.** While the mask is or seems empty, others gain no permission by NFS that the ACL denies to somebody by name.

**A wrong guess.** F921 took an empty mask for the owner's own choice.

**Tests.** `two-chmods-by-nfs-lift-a-denial`.

**Cost.** That `chmod` gets `EPERM`, and must be made on a node.
