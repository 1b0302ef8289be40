# L40: appended bytes became zeros, after another node's truncation

**How it showed.** A wider trial for [H27](bug-H27-truncation-beside-a-fault.md) found it. One node appended to a file, and stored to an old byte of its last page through a mapping. Another node cut the file back now and then.
Within seconds `read` gave zeros where an append had returned, and they stayed.

**Cause.** Any answer with attributes can lower the kernel's size. Its caller takes the size in at once, but clears the rest of the last page only when it has that page's lock, and the page may be being read.
Meanwhile the file grew, and the read gave the new bytes. They were cleared, the store made the page dirty, and it was written back with its zeros.

**Fix.** **A file doesn't grow while the kernel may be clearing it** (`fuse/mounted/clearings.rs`). An answer that may lower the size of a file whose pages have been read is made under the exclusive lock.
The lock stays, and appends on that node wait, until the caller is through. Reads of pages use the lock meanwhile.

The first try went by the size that had last been measured, and still lost bytes in 2 runs of 7. A write raises the kernel's size as it returns, which can be after a measurement. So every size that the kernel may have now counts.

By reading, that also lets the kernel keep a last page under too large a size, and write its zeros back over an append. So an append that has the last page dropped now counts as having overtaken it, as other writes do. That alone didn't mend the trial.

**Ruled out.** A write-back can't tell these zeros from a program's own. And the read can't wait for the caller, which waits for its page.

**What is left,** by reading. The wait has bounds: a lease, or 100 ms for a caller that is outside the node's process namespace. It ends early for a truncation on that node which waits for other nodes, and such a truncation may itself make the file longer.
In those cases a caller that is held up for long enough can still clear what was appended.
An independent tester showed further gaps, and stalls: see [L90](bug-L90-cleared-before-a-new-mapping.md), [L91](bug-L91-cleared-before-a-first-mapping.md) and [H90](bug-H90-stat-beside-a-clearing.md).

**Test.** The trials `append-beside-a-clearing` and `users-append-beside-a-clearing`. Each failed 3 times of 3 without the fix.

**Cost.** Once a mapped file may be shorter than its kernel thinks, a `stat` or lookup takes a thread to find out. If it is, or the mount is a user's, it takes the exclusive lock for about a millisecond, or 100 ms for a caller that can't be seen.
