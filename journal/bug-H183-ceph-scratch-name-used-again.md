# H183: on Ceph, a second restore under a scratch name got the live volume refused (open)

**How it showed.** An independent tester of the disks found it. A backup was restored as `scratch`, renamed and used. After a later drill under that name, the server refused the live image as an old copy.

**Cause.** The fix of [L139](bug-L139-ceph-image-that-a-restore-replaced.md) marks every history that has ever had the name as replaced, under any name.

**What was tried.** An image that a server had last met under another name was refused only under the name that it left. That caused [L189](bug-L189-replaced-image-under-a-later-name.md), a loss, and was undone.
Left to try: note which history took its place, and refuse it under every name that that one has had since.

**Test.** The trial `ceph-scratch-name-used-again`, which is expected to fail.
