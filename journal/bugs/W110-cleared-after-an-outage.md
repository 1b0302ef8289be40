# W110: after an outage, a mapping showed zeros for appended bytes

**How it showed.** By reading, during the second fix of [L40](L40-cleared-after-an-append.md), and then in every run of a trial that holds the node's look up.

**Cause.** During an outage the warden makes open files endless. The look that puts a size back clears the last page like any other, but wasn't guarded: the node had no note of that size.

**Fix.** A size is in doubt after every lapse of the lease, and so the look is guarded (`fuse/mounted/clearings.rs`).
Unless the file can be mapped for writing, a shared lock will do. With the exclusive one, all nodes would queue for each library that they have open.

A first try had a thread for each look that it watched. With 2,000 logs open they spent 95 s of processor time, and failed the trial `many-logs-in-an-outage`. One thread now watches all (`fuse/clearers.rs`).

**Test.** The trial `load-beside-a-clearing-after-an-outage`.

**Cost.** After an outage, appends to each open file wait about a millisecond for each node's look. An `open` with `O_RDWR` waits for such a look too.
