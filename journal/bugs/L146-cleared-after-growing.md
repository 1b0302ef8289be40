# L146: bytes in a mapped file's new room, or in a new hole, became zeros (open for a store into a hole on the same node)

**How it showed.** Two independent testers found it, with no fault.

- One program grew a mapped file by `posix_fallocate` or `ftruncate`. Another saw the new size by `fstat`, stored a byte in the page of the old end, and synced. The byte was zero afterwards. So was another node's `pwrite` there.
- One node punched or zeroed a range of a mapped file. Another read the zeros, wrote there and synced. Those bytes became zeros too.

**Cause.** After our answer the kernel clears those bytes in its own pages, whenever the caller next runs. The change could be seen before that, so it took effect twice. A page that was dirty was then written back with its zeros. It is the class of [L40](L40-cleared-after-an-append.md).

**Fix.** There is one for each call.

- **A growing `fallocate`** clears from the size that the kernel has *after* the answer, as a small daemon of its own showed on Linux 7.3. So the kernel is given the new size first, and then clears nothing (`fuse/mounted/data.rs`).
- **A growing `ftruncate`** can't be treated so. Stores beyond the old end must be cleared, and no dirty page can be dropped during a truncation. It already kept the file from other nodes until it had left the kernel. Now its own node shows no size until then either (`Resizers::outwait`).
  The first try put that wait where the kernel is told of a larger size, which recalls wait for. `copy-beside-a-fault` then hung for good in three runs of eight, with a recall unanswered. That wasn't traced. Only programs' `stat` and `read` wait now.
- **A punch or a zeroing** takes that same turn *before* it makes the hole, so no other node sees the hole until the call has left the kernel.

**What is left.** On the node that makes a hole, another thread can see it, store there before the call has returned, and lose that store. `read` waits only once the call has its answer, and a load through the mapping can't: the call waits for the page that the load has locked.

**A try that failed** (the commit "Try holding a hole's pages back until its maker waits for them (L146)", and its revert). Reads of the hole's pages were held back until the call had left the kernel or slept at a page.
Reading ahead was then failed, so that the call might get the page first. `store-into-a-new-hole` still lost its byte. A loop in C that loads until it sees the zero, and then stores, lost 38 stores of 100, against 54.
The faulting thread holds the page's lock or is first in its queue, and needs microseconds, while the call has yet to wake. A local file system keeps faults out with `invalidate_lock`, which FUSE takes only for DAX.

Giving such a page its *old* bytes would be right, if the call is sure to clear it. But with two reads waiting, nothing says which pages it has passed, and one of those would keep the old bytes after the call had returned. That wasn't built.

By reading, the waits have bounds. Other nodes wait for a lease. The same node waits as long for a truncation that is starved or asleep at a page, but otherwise for 200 ms at most, and 100 if it can't see the caller: whoever is waiting may have taken the inode's lock. A call that doesn't ask, such as `FIONREAD` or a fault, doesn't wait.
Nor is there a turn if the file is first opened for reading after the answer.

**Tests.** The trials `bytes-in-allocated-room`, `bytes-in-new-room` and `write-into-a-new-hole`, each seen to fail. `store-into-a-new-hole` is expected to fail.

**Cost.** A `stat` or `read` waits for a truncation on its node that has its answer. A `fallocate` that may extend a file takes a notice to the kernel, on another thread, and drops the old last page. Other nodes wait for the whole of a punch or a zeroing, if its node has the file open for reading.
