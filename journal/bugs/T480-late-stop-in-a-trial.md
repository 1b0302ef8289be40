# T480: the trial `mapping-on-a-new-mount` could deadlock itself

**How it showed.** A full run of the tests on a busy machine found it. The trial printed nothing, and ran into its limit of 60 s.

**Cause.** It sent `SIGSTOP` to a node and wrote on another at once. If the node runs on for a moment, it drops its page, which is right. The trial's next load then faults while it holds Python's lock, and the thread that was to continue the node needs that lock.
That run left no stack, and 48 more didn't repeat it. With the stop made 0.2 s late it hangs there, and prints the same.

**Fix.** The trial waits until every thread has stopped, and another process continues them. Its limits and its verdict are as they were.

**Test.** The trial itself.

**An independent check** found that the first form of this fix hung every time: the process that was to continue the node began after the stop, and waited to close a descriptor on its mount. It now begins first.
`mapping-before-a-late-warden` had the same cause, and has the same fix. The check found both as strict as before: with the fix of W212 taken out, each failed in all of three runs. With it, this one passed all of 20.
The cause above is credible, but that run's own is unproved.

A second independent tester found both trials as strict as before by reading, and each passed all of 10 runs, though in one, on an overloaded machine, `mapping-before-a-late-warden` took 75 s in all, where its program may take 60.
