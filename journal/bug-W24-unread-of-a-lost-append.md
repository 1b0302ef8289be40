# W24: `FIONREAD` counts an append that its node has lost

**Open.** No fix has been tried.

**How it showed.** In the check of the promises (`ends`, seed 616392), a node appended to a log, was paused and was fenced. Afterwards `FIONREAD` on another node gave an end that the log never had, just after an asynchronous read had given the true one.

**Cause,** from the record alone. An append gives its size to the kernels that have the file open before it is committed. Nothing takes that size back when the writer is fenced, and `FIONREAD` asks nobody. `7da9bc1` does the same.

**Lead.** Commit before the size is told; or, at a fence, have those kernels look again before the lock passes on. Only the first also keeps an earlier `FIONREAD` from counting it.

**Test.** The trial `unread-of-a-lost-append`, which is expected to fail. It failed three times of three.
