# L139: on Ceph the image that a restore had replaced was served again

**How it showed.** An independent tester of the operator's tools found it. A backup was imported under the volume's name, accepted and used. The former image got the name back, and was served without the later syncs.

**Cause.** The only witness was the image's record, and each image has its own.

**Fix.** A server records each history that it meets under the volume's name, and marks the earlier ones as replaced.

**Test.** The trial `ceph-image-that-a-restore-replaced`.

**Cost.** A backup under another name is a copy, and goes its own way ([L38](L38-old-disk-of-a-copy.md)). The marks have since moved to the pool (`disk/rbd/names.rs`), for servers that missed the restore ([L21](L21-only-disk-rolled-back.md)).
