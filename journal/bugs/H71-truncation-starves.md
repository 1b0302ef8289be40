# H71: a truncation waited for as long as another node appended

**How it showed.** A wider trial for [H27](H27-truncation-beside-a-fault.md) found it. One node appended to a file, read it and stored to it through a mapping, for 6 s. Another's `ftruncate` took up to the whole 6 s, while the first node's calls went on.
The build from before the fix of [L40](L40-cleared-after-an-append.md) does the same.

**Cause.** The truncation had been made, but its answer was never sent. The kernel takes that answer's size in whatever it has heard meanwhile, so the node reads it again if a notice has come since it *began* to read (`fuse/setters.rs`).
Reading meant waiting for the lock, and each append elsewhere during that wait was such a notice.

**Fix.** From the second time on, the node takes the lock first, and keeps it until it has answered (`fuse/mounted/setting.rs`). That goes for `chmod`, `link` and the like too.

**Test.** The trial `truncation-starves`. Its slowest truncation went from 5.1 s to 0.1 s.

**Cost.** Such a call keeps the exclusive lock for 2 ms more.
