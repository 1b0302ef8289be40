# F631: half an `rbd snap rollback` was served

**Found by** an independent test of claims, by reading.

**How it showed.** A rollback was killed, and `shoal claim restore` took the image. A file of the snapshot then gave `EIO`, since its blocks still had later data.

**Cause.** A rollback goes from start to end, as a copy does. But the mark that gives [half a copy](F618-half-a-copy-was-served.md) away never changed, so the end that was left had it too.

**Fix.** A leader repeats the header's stamp beside that mark, four times a second and as it resigns. A claim refuses an image whose header hasn't reached the stamp at its end. The header always gets it first, so no crash or snapshot can cause a false refusal. An `rbd cp` of an image in use is now refused too.

**Test.** `ceph-claim-takes-half-a-rollback`.

**Cost.** Three more small reads and two writes for each image, four times a second. No sync waits for them. The stamp is in a sector that 0.3.0 already keeps from the volume.

**Limits.** An image of 0.2.0 has no such sector until `shoal upgrade`.

**A hole in the fix.** An independent test showed that half a rollback to a *later* snapshot still passed, since an end may lag after a crash too. The header now also says what the end has at least (`ceph-half-a-rollback-to-a-later-snapshot`).
