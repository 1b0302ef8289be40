# H147: `posix_fallocate` of a mapped file stalled it, and ended in `SIGBUS`

**How it showed.** An independent tester of the clients found it. Two nodes stored to a file's last page, while one grew the file by `posix_fallocate` and the other cut it back. Within a second all stood still for 43 s, and then a store got `SIGBUS`.

**Cause.** It is the circle of [H27](H27-truncation-beside-a-fault.md). A plain growing `fallocate` waits for the last page too, in order to clear it, and the read of that page waited for the kernel's size to fall.

**Fix.** That of [L146](L146-cleared-after-growing.md). The kernel has the new size before the answer, so it clears no page and waits for none.

**Test.** The trial `allocation-beside-a-fault`, seen to fail.

**Cost.** See L146.
