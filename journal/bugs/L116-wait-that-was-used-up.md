# L116: a drop didn't wait for a direct read, a lease after another had

**How it showed.** By reading, and then in a trial. A lone program filled 8 MiB of a sparse mapping, ending with a direct read, paused, and did so again. The second read lost pages, and the sync failed.

**Cause.** Pages wait a lease at most for [such a read](L13-read-into-mapping.md), counted from when they first did, until they go. A drop for the bound on holes may no longer be needed once the read has ended, and the count then ran on.

**Fix.** It begins anew once nothing has waited for half a lease (`may_put_off` in `fuse/fillers.rs`).

**Test.** The trial `direct-read-after-a-pause`.

**Cost.** None is known.
