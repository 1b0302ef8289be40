# L193: a direct read into a mapping is lost silently if the node can't open the file

**How it showed.** An independent tester of the fix of [L13](bug-L13-read-into-mapping.md) found it. On a user's mount, direct reads filled a file of mode 0200 while another process mapped it. 10 rounds of 2,597 lost a read, and `fsync` returned 0.

**Cause,** by reading. A read can end after the kernel has copied a dropped page for its write-back, and before the node looks. The node covers that by reading the page anew, through a handle of its own.
If it can't open the file, it writes the older bytes, and reports nothing. A write lease keeps it from opening one too ([H192](bug-H192-own-handle-breaks-a-lease.md)), and the tester then lost 4 rounds of 603.

**It is open.** Two fixes were weighed, and neither was built.

- Fail every such write-back. The node can't tell a late read from one that ended long before, so a program that fills one window of the file and then maps the next would always get `EIO`.
- Tell the kernel of a mode that lets the node in. Other programs would have that right meanwhile.

**Left to try.** Keep a handle from when the file was still readable, or borrow the program's own descriptor.

**Test.** The trial `users-direct-read-into-an-unreadable-file`, which is expected to fail.
