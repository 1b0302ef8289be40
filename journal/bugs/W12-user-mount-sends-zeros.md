# W12: on a user's mount `sendfile` gave zeros

**How it showed.** Another node appended to a file and truncated it, and `sendfile` gave zeros that nobody had written.

**Cause.** A last page is given only once the kernel's size is known to be small enough. Without root the node couldn't measure that size, and took it for 0.

**Fix.** It now reaches the file through the reader's own descriptor, or else by a private name (`fuse/measuring.rs`), both to measure the size and to lower it. With no way at all it goes by the greatest size that it has ever given the kernel, and the read fails if that stays too large.
So such a mount can also take back the size of 2⁶² after an outage, where it used to refuse those files' last pages and appends. `posix::looks::a_root_that_may_not_open_by_handle_says_so_and_gives_no_zeros` expected those refusals, and now demands the right answers.

**Test.** The trial `user-mount-sends-zeros`.

**Cost.** On such a mount, the first read of a last page after another node has had the file takes a look.
