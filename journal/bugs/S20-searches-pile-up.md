# S20: one user's abandoned searches piled up threads in the node

**How it showed.** While a lookup on the way to a hit waited for a silent node, a user asked again and again on 16 descriptors. Each search left two threads behind, beyond the bound of 64 requests.

**Cause.** Those threads, which came with [the fix of S8](S08-search-behind-a-cover.md), keep their conversation's seat. But a new question on the same descriptor shared that seat.

**Fix.** A new question takes a new seat if anything still has the old one (`fuse/control/conversation.rs`).

**Test.** The trial `searches-pile-up`, which fails without the fix.

**Cost.** A user with 64 searches that have yet to end is told to retry, even on a descriptor that it has used before.
