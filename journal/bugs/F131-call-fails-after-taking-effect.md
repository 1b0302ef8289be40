# F131: `chown`, `chmod` and `fallocate` gave `EIO` after they had taken effect

**Found by** an independent record of clients' requests, under disk faults.

**Cause.** The kernel takes in the size in such an answer. So after waiting for other nodes the mount reads the file again, and it passed that read's error on.

**Fix.** If the disk fails that read, the answer has the attributes that the change left, with any larger size of which a notice has told since. The kernel looks again once reads work (`fuse/mounted/setting.rs`).

**Test.** `call-fails-after-taking-effect`.

**Cost.** Until then the kernel can lack another node's truncation or `chown` that came during the call, as in [F121](F121-failed-read-loses-a-notice.md).
