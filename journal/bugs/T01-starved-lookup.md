# T1: the test of a starved lookup on a paused node failed now and then

**How it showed.** Once in 40 runs under load, `posix::timeouts` waited in vain for its caller to be in a lookup.

**Cause.** The test's. It paused the caller's own node, and counted on the kernel's cache to make the lookup the caller's first request.
After a stall of over a second that cache had run out, and the first request was a `GETATTR`. With [no timeouts](W07-no-timeouts.md) it always was, and all five tests failed so.

**Fix.** The *other* node takes the file's lock and is paused. The caller's `GETATTR` is then answered, and its lookup waits. What is starved, for how long, and what is
demanded afterwards are as before. The trial `thread-name-not-utf-8` had the same set-up, and has the same change.

**Cost.** None.

An independent check read the changed tests, and found them as strict.
