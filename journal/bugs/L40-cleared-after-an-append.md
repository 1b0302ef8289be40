# L40: appended bytes became zeros, after another node's truncation

**How it showed.** A wider trial for [H27](H27-truncation-beside-a-fault.md) found it. One node appended to a file, and stored to an old byte of its last page through a mapping. Another node cut the file back now and then.
Within seconds `read` gave zeros where an append had returned, and they stayed.

**Cause.** Any answer with attributes can lower the kernel's size. Its caller takes the size in at once, but clears the rest of the last page only when it has that page's lock, and the page may be being read.
Meanwhile the file grew, and the read gave the new bytes. They were cleared, the store made the page dirty, and it was written back with its zeros.

**Fix.** **A file doesn't grow while the kernel may be clearing it** (`fuse/mounted/clearings.rs`). An answer that may lower the size of a file whose pages have been read is made under the exclusive lock.
The lock stays, and appends on that node wait, until the caller is through. Reads of pages use the lock meanwhile.

The first try went by the size that had last been measured, and still lost bytes in 2 runs of 7. A write raises the kernel's size as it returns, which can be after a measurement. So every size that the kernel may have now counts.

By reading, that also lets the kernel keep a last page under too large a size, and write its zeros back over an append. So an append that has the last page dropped now counts as having overtaken it, as other writes do. That alone didn't mend the trial.

**Ruled out.** A write-back can't tell these zeros from a program's own. And the read can't wait for the caller, which waits for its page.

**That wasn't enough.** It judged from `/proc` when a program's thread was through, and took a millisecond on a processor for proof. A file with 200,000 mappings keeps the thread in the kernel for far longer,
and then every run lost its append. An independent tester had shown further gaps, and stalls: [L90](L90-cleared-before-a-new-mapping.md), [L91](L91-cleared-before-a-first-mapping.md) and [H90](H90-stat-beside-a-clearing.md).

**Second fix. Only a look of the node's own changes the kernel's size.** The node can tell when its own thread is through, and waits for as long as that can run.
An answer to a program has the size that the kernel surely has (`fuse/sure_size.rs`), or comes after such a look, which makes the kernel disregard it.
An answer that it never disregards, as to `chmod`, comes after a look under the same lock, and so changes nothing.

**That left the look's lock to be lost.** A fence takes it away. And the node gives it up for a look that is *asleep at a page*, after a lease, or if a truncation on that node is waiting for other nodes.
To keep it would deadlock: the page can need that truncation, which needs other nodes' looks, which need the lock. If another node then appended, the look still cleared those bytes.

**Third fix. The kernel gets no data beyond the size of a look that isn't through,** whatever has become of its lock (`fuse/clearers.rs`). Such a read waits while the look can run.
If the look sleeps at a page, the read fails, since the kernel locks the page first and the look would clear it after any answer. That is [H210](H210-fault-beside-an-overdue-look.md).
To make it rarer, the warden withholds its word while a look can run, so the node isn't fenced meanwhile.

**Only read.** No trial has the lock given up without a fence. A look that sleeps for 100 ms at something other than a page is still taken to be through, as is any sleeper on a kernel without `wchan`.
A page with only zeros beyond that size is given, so a store there can be cleared, as in [L146](L146-cleared-after-growing.md).

**Test.** The trials `append-beside-a-clearing` and `users-append-beside-a-clearing`. Each failed 3 times of 3 without the first fix.
`append-beside-a-slow-clearing` and `users-append-beside-a-slow-clearing` fail without the second.
`append-beside-a-fenced-clearing` and `append-beside-a-stuck-clearing` lose all 100 appended bytes without the third.

**Cost.** The first `stat` or lookup after another node has resized a file takes a look, on another thread. So does the first after an outage, or after a write by another thread or an unseen one.
If the file is open for reading, such a look takes its exclusive lock for about a millisecond, unless the kernel is found to have the size already.
A silent node keeps its locks while such a look can run, for `absence_timeout` at most.
