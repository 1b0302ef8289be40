# F609: a restore revived revoked keys

**How it showed.** It was found by an independent test of restores. A key that was revoked after a backup could mount the restored volume. And `revoke NAME` reported success, though that machine had a later key, which the backup didn't list.

**Cause.** Only the disks had the list. A leader whose journal had no keys didn't even ask the stores (U17).

**Fix.** Every witness keeps the revoked keys in its state directory, before the leader acknowledges the revocation, and its process refuses them from then on. On Ceph the image's record has them, and a claim hands them on. A new leader always asks the stores. On a volume that has been claimed, `revoke NAME` exits with 1 if the listed key was revoked already, or an unlisted one is in use.

**Test.** The trials `restore-revives-a-revoked-key` and `revoke-misses-a-key-issued-since-the-backup`.

**Cost.** A restore beside none of the former witnesses still has only the backup's list. After any claim, repeating `revoke` succeeds only by the key's id.

## A restore that leaves no sign

**How it showed.** An independent test of that fix restored on new machines. `revoke NAME` exited with 0, and a later key of that name still mounted.

**Fix.** Once a disk has been restored or claimed as a copy, revoking by name revokes the listed key and exits with 1. The disk's past shows that, since such a claim changes its id. After 256 restarts any claim counts. Revoking every key of a name was rejected: certificates have no time of issue, so the name could never be used again.

**Test.** The trial `revoke-misses-a-later-key-on-new-machines`.

**Cost.** On such a volume, scripts must revoke by id.

**While a backup was still closed,** an independent test of that fix found, a revoked key could read it and even claim it. Witnesses read their revocations only as they signed. They now do so from their first report, and pass them to the store (`restored-store-admits-a-revoked-key`).
