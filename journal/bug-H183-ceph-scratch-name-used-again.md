# H183: on Ceph, a second restore under a scratch name got the live volume refused

**How it showed.** An independent tester of the disks found it. A backup was restored as `scratch`, renamed and used. After a later drill under that name, the server refused the live image as an old copy.

**Cause.** The fix of [L139](bug-L139-ceph-image-that-a-restore-replaced.md) marked every history that had ever had the name as replaced, under any name.

**Fix.** A server records the name under which it last met each history. One that has moved on is refused only under the name that it left (`cluster/seen/images.rs`).

**Test.** The trial `ceph-scratch-name-used-again`.

**Cost.** An image that was served under another name before a restore took its former one counts as a copy ([L38](bug-L38-old-disk-of-a-copy.md)). By reading, a server that served `scratch` both times, and never the new name in between, still refuses it ([H181](bug-H181-mount-that-met-only-a-copy.md) is alike).
