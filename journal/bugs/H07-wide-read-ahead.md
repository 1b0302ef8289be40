# H7: a larger `read_ahead_kb` ended the mount

**How it showed.** With 4 MiB of reading ahead, a mapped file that another node wrote, or that was larger than the bound on pages, ended its mount.

**Cause.** The kernel locks all the pages that it will read ahead, and asks for a mebibyte at a time. While the first request waited for the lock, the drop went round its pages and stuck at the next, of which we hadn't heard.

**Fix.** Only a request of the greatest size can have locked pages behind it. Such a read fails as soon as something waits for the file's pages to go, or the lease closes (`fuse/mounted/data.rs`). The kernel ignores errors in reading ahead, and asks again for the page that it needs.

**Test.** The trial `wide-read-ahead`.

**Cost.** None at the usual 128 KiB.
