# W9: `SEEK_END` and `FIONREAD` gave a former size

**How it showed.** After another node's truncation had returned, `FIONREAD` counted the old length, and now and then a seek found the old end. So did a seek on a descriptor that only appends, after another node's append.

**Cause.** Only growth was announced, and not to nodes that only append. A seek does ask, but the kernel disregards our answer if anything about the file has changed meanwhile, and then goes by the size that it had.

**Fix.** A seek is answered at once only if the kernel can have no other size. Otherwise the node first has it look, until it is seen to have the size that it found (`get_size` in `fuse/mounted/attrs.rs`).
And a truncation sends a notice, `Shorter`, and waits until the followers' kernels have looked. Its own node gives out no last page meanwhile, since its kernel still has the old size.
At first a mount that root didn't make ignored that notice, since it can't open a file by its number. It now looks through a private name (`refresh_size` in `fuse/revoker.rs`).

**What is left,** of `FIONREAD` only, which asks nobody (K3). The truncation doesn't wait while its own node may have dirty pages of the file: the look would wait for those, and the kernel writes none back during a truncation.
Nor can a kernel take a size in while it is resizing the file itself.

**Test.** The trials `seek-end-after-resize`, `unread-after-truncation` and `unread-on-a-users-mount`. `posix::ends::an_asynchronous_write_is_refused_only_at_a_former_end` expected one refusal after a truncation, and now expects none.

**Cost.** Protocol 10 has the new notice. Truncating a file that another node has open takes a commit and some round trips, or a lease if that node is silent. A seek to the end of a file that other nodes resize takes a look of its own.

An independent check ran seeks beside appends and truncations from two nodes, on root's and on a user's mount. None failed or took over 0.3 s. It also found [an older bug](H27-truncation-beside-a-fault.md).
