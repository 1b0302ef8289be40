# H183: on Ceph, a second restore under a scratch name got the live volume refused (open)

**How it showed.** An independent tester of the disks found it. A backup was restored as `scratch`, renamed and used. After a later drill under that name, the server refused the live image as an old copy.

**Cause.** The fix of [L139](L139-ceph-image-that-a-restore-replaced.md) marks every history that has ever had the name as replaced, under any name.

**What was tried.** An image that a server had last met under another name was refused only under the name that it left. That caused [L189](L189-replaced-image-under-a-later-name.md), a loss, and was undone.

**Why it stays.** It could be refused only under the names that its successor has had. But call the trial's `scratch` the live name, and its `live` the place where a damaged image was set aside, as L189 begins.
The steps are the same, and the last one then serves an image that lacks all that was synced since the restore. So that wasn't built.
Since the marks are in the pool ([L21](L21-only-disk-rolled-back.md)), a drill by any server has this effect.

**Test.** The trial `ceph-scratch-name-used-again`, which is expected to fail.
