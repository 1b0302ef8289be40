# H113: a truncation queued behind a turn that waited for it

**How it showed.** An independent tester of the fix of [H90](H90-stat-beside-a-clearing.md) found it. On a user's mount one node truncated, appended to and mapped a file, while another sought its end. All stood still for a lease.

**Cause.** A truncation queued for the lock, behind another node. That node's recall waited for a turn here, which waited for the truncation, directly or through a page.
Only dirty pages made a truncation leave the queue. The first form of the fix of [H71](H71-truncation-starves.md) added one more such wait, under the truncation's own turn.
An independent tester of sizes stalled a file with that form in 6 runs of 9, until a load got `SIGBUS`. The same calls stalled in none of 10 runs with this fix.

**Fix.** A turn does so too, and every step of a truncation joins it (`lets_truncations_pass` in `node/locks/promises/pages.rs`).

**Test.** The trial `users-seek-beside-a-mapped-log`. It is a race, which usually showed within 6 s.

**Cost.** None is known.
