# L139: on Ceph the image that a restore had replaced was served again

**How it showed.** An independent tester of the operator's tools found it. A backup was imported under the volume's name, accepted and used. The former image got the name back, and was served without the later syncs.

**Cause.** The only witness was the image's record, and each image has its own.

**Fix.** A server records each history that it meets under the volume's name, and marks the earlier ones as replaced (`cluster/seen/images.rs`).

**Test.** The trial `ceph-image-that-a-restore-replaced`.

**Cost.** Servers on Ceph use their `--state-dir`, and warn if they can't. A backup under another name is a copy, and goes its own way ([L38](bug-L38-old-disk-of-a-copy.md)). A server that missed the restore knows nothing ([L21](bug-L21-only-disk-rolled-back.md)).
