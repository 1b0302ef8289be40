# L300: after the fix of L21, an upgrade forgot which image in Ceph a restore had replaced

**How it showed.** An independent check found it. The image from before a restore was served, and the true one was then refused.

**Cause.** The marks moved from the servers' files to the pool, and the files were no longer read.

**Fix.** A server still refuses an image that its files mark. It also tells the pool of the histories that they list under the name that it serves.

**Test.** The trial `ceph-image-that-an-earlier-build-marked`.
