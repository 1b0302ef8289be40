# H210: a fault can give `SIGBUS` beside a look that has lost its lock (open)

**How it shows.** It came with the third fix of [L40](L40-cleared-after-an-append.md), whose author found it. A node is stopped just as its kernel takes in a truncation, and a program faults on the last page.
The node is fenced, and another appends. When the first goes on, the program gets `SIGBUS`. The fix stays, since the appended bytes became zeros before.

**Cause.** The look waits for that page, and will clear it as soon as it is given. So the read is failed. The faulting thread locks the page again before the look has woken, and the third failure is `SIGBUS`.

It needs no fence if its node is truncating the file too. An independent check of the promises met that in 3 of 7 runs of the profile `ragged` on a very busy machine, and in none of 10 before the fix: `EAGAIN` from `sendfile` or `splice`, and one `SIGBUS`.
By reading, it can also happen if the look has slept for a lease. And without root the node can't see that a look has done its clearing and only drops other pages. It then fails reads of appended data that would have been safe.

**Not built.** The warden could withhold its word for a look that sleeps at a page too. But every node would then wait for the stopped one, and the fault would still fail after `absence_timeout`.

**Test.** The trial `sendfile-beside-a-stuck-clearing` is expected to fail. [The hidden mount](../decisions/pages-on-a-hidden-mount.md) ended this for mappings that have a twin, so `store-beside-a-stuck-clearing` passes.
It remains for the visible file's pages: on mounts without twins `sendfile` gave `EAGAIN`, and a private load `SIGBUS`, in 3 runs of 3. With twins, `sendfile` takes the same path, but we know of no way to hold the look up for a test.

**Later** the case with no fault was mended, and the error became `EINTR`: see [W600](W600-splice-that-stops-short.md).
