# H27: truncations stalled a mapped load or `sendfile`, and could end in `SIGBUS`

**How it showed.** Two nodes resized one file over and over, and each loaded a byte of its last page that was never cut off. On one node the truncation and the load both stood still, and after 43 s the load got `SIGBUS`.
On one node, appends, truncations and `sendfile` of a log stalled each other in the same way.

**Cause.** A truncation that has its answer waits in the kernel for the page that is being read, and the kernel takes in no size until it is through. The read gives no last page while the kernel's size is too large.
It had become that after the answer: another node made the file shorter, or a larger size that we were forcing on the kernel landed late.

**Fix.** **While such a call is in the kernel, the file is as long as the kernel thinks** (`fuse/resizers.rs`). If the file is open for reading, the answer's size is read under the exclusive lock, once every larger size has landed.
The lock stays until the caller has left the kernel. We know that from the next request under the inode's lock, from `/proc`, or by taking that lock ourselves.

What that turn waits for must not wait for it, and the first try still stalled in one run of three. So:

- A read of pages stops queueing for the lock when a turn begins. Its own turn, for lowering the size, joins one that is under way.
- That turn ends when a truncation arrives, which waits for other nodes' looks, which need the lock.
- A look for another node's truncation isn't waited for while it may be stuck behind a truncation here.
- A truncation isn't answered as the lease closes, when reads are held back, unless its file may have dirty pages.

`copy_file_range` and `FALLOC_FL_ZERO_RANGE` stalled too, in a wider trial, and keep the lock likewise. But their answers can't lower the kernel's size. If another node's truncation has made that too large, they fail, and the kernel then waits for no page.
It makes the copy by itself. The `fallocate` gives `EINTR`.

**Ruled out,** from the kernel's source. Failing the read frees the page, but its thread locks it again before the truncation has woken, and the third failure is `SIGBUS`. Giving the page anyway lets `sendfile` send its zeros.

**What is left.** That `EINTR`: the trial `zeroing-beside-a-fault`. And by reading, the lock stays for a lease at most, and the warden can make the file endless. So the circle can still close if the caller starves for a lease, or if the lease ends while it waits for a page.

The `EINTR` came with this fix, and the fix stays, since a stall that ends in `SIGBUS` was worse. A second search of the kernel's source found no way round it. The kernel is deaf to sizes from before it sends the request, and only a holder of the inode's lock can end that.
So the last page must either be given with a size that is too large, or be waited for. What would end it is a truncation that first takes the inode's lock on every node that has the file mapped. That changes the protocol, and wasn't tried.

An independent tester of the clients got that `EINTR` just *after* a truncation too: the trial `zeroing-after-a-truncation`. A node that may have dirty pages of the file doesn't wait for other kernels' looks, since those wait for its pages, and they for the truncation.
The next call elsewhere then finds its kernel's size too large, and by the time of its request that kernel is deaf. So it is the same circle. Answering with success would trade the error for a stall, and wasn't done.

**Test.** The trials `truncate-beside-a-fault`, `sendfile-beside-truncation` and `copy-beside-a-fault`.

**Cost.** Such a call on a file that is open for reading takes the lock once more if other nodes have looked, and keeps it for about a millisecond. And that `EINTR`, only where pages of the file have been read and another node truncates it during the call.
