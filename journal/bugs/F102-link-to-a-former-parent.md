# F102: a symbolic link led to a directory's former parent

**Found by** a review of the code.

**How it showed.** Another node moved a directory during a pause. A write through a link to `../file` in it then overwrote the old parent's file.

**Cause.** A caller that might hold a directory's lock wasn't made to wait for the move unless its own path had a `..`.

**Fix.** A thread that has looked up any symbolic link counts as one that may climb. So does one whose absolute path doesn't name the directory that it is in, since a link on another file system has led it there (`fuse/mounted/moves.rs`).

**Test.** The trial `link-leads-to-a-former-parent`.

**Cost.** Such calls wait for the move, or get `ESTALE`, as those with `..` do.

**Wrong guesses.** Reading each link's target in `READLINK` can't work, since the kernel caches it.
