# F610: on Ceph a revoked server took the lead, and a revoked mount hung

**How it showed.** It was found by an independent test of restores. `revoke` also reported success, though the machine kept its access to the image.

**Cause.** Only a store's refusal told a process that its key was revoked.

**Fix.** The leader writes revoked keys to the image's record. A process with a machine's key looks there whenever it checks the stamp, and before it takes the lead. `revoke` names the steps that are left in Ceph, and exits with 1.

**Test.** The trials `ceph-revoked-server-takes-the-lead` and `ceph-revoked-mount-hangs`.

**Cost.** One more small read with each check of the stamp, for such a process.
