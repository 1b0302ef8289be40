# L189: a replaced image in Ceph was served under the true one's later name

**How it showed.** An independent tester of the notes found it. An image was renamed aside and looked at. A backup took its name, was used, and was renamed too. When the old image got that name by mistake, it was served without a synced file, and the true one was then refused.

**Cause.** Since the fix of [H183](H183-ceph-scratch-name-used-again.md), an image that had been served under another name was refused only under the name that it left.

**Fix.** That is undone: a replaced image is refused under any name (`disk/rbd/names.rs`).

**Test.** The trial `ceph-replaced-image-under-a-later-name`.

**Cost.** H183 is open again.
