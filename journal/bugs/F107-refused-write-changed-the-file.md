# F107: a write that gave `EDQUOT` had changed a mapped file

**Found by** a review of the code.

**How it showed.** A `pwrite` across the end of a mapped file failed, and its first half was in the file.

**Cause.** Only its last piece made the file longer, and so met the quota.

**Fix.** It is one transaction now, as for [F104](F104-torn-write-to-mapped-pages.md).

**Test.** The trial `refused-write-changes-a-mapped-file`.

**Cost.** See F104.
