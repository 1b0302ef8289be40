# W8: a thread whose name wasn't UTF-8 counted as done

**How it showed.** A starved `fchmod` in a program with a Cyrillic name undid a newer size, and readers got a false end. Linux cuts a name at 15 bytes, even within a letter.

**Cause.** `/proc/TID/status` was read as a string. That failed, and a failure counted as "the thread has run".

**Fix.** It is read as bytes. A thread whose file can't be read counts as done only if it no longer exists. If we are short of descriptors or memory, we wait. One that `hidepid` hides gets a quarter of a second, as on a kernel that doesn't count a thread's time.

**Test.** The trials `thread-name-in-cyrillic` and `thread-name-not-utf-8`.

**Cost.** None.
