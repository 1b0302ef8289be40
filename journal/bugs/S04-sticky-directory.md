# S4: a user deleted another's file in a sticky directory

**How it showed.** A user's `unlink` of its own file raced with another node that put somebody else's file under the name, and removed that.

**Cause.** The kernel checks the file that it looked up, and its request carries only the name. `unlink` had no second check, and those of `rmdir` and `rename` were transactions of their own.

**Fix.** The sticky bit and the directory's write permission are judged in the transaction, on the file that has the name then ([S1](S01-chown-against-chmod.md)).
The kernel's word counts only for the file that the same thread has just looked up (`fuse/sightings.rs`). Another file under the name is no error: it is removed if the caller may.

**Tests.** The trials `sticky-directory-race` and `sticky-unlink`, and `posix::races`.

**Cost.** None beyond S1's.

An independent check found [one way round it](S18-source-replaced-in-sticky-directory.md), by reading and then by running. That is fixed.
