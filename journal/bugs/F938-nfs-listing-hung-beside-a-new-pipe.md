# F938: a listing by NFS hung beside a new named pipe

**Found by** an independent test of the exports.

**How it showed.** A node kept replacing a file by a pipe. A client's listing never returned, and Ganesha lost a thread each time.

**Cause.** Ganesha looks a listed name up twice, and opens the second file if the first was regular. The mount didn't remember the first one's type.

**Fix.** A name that the listing thread has found as a file or a directory leads to the ghost of [F905](F905-nfs-listing-ends-early.md) once it is anything else.

**A wrong guess.** The first fix remembered only the first lookup. But the kernel looks again after `ESTALE`, so Ganesha's two can be the second and the third.

**Tests.** `nfs-listing-hangs-beside-a-new-pipe`.

**Cost.** None.
