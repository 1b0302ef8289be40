# H112: `SEEK_HOLE` or `chattr` beside a truncation stalled the file on every node

**How it showed.** An independent tester of the fix of [H91](H91-truncation-beside-tagging.md) found it. One node truncated a file and sought its holes, while another appended. All stood still for a lease.

**Cause.** H91's circle, by further requests that come under the inode's lock. One is an `OPEN`, which doesn't say so. So no list of them can be complete.

**Fix.** While a file has a turn, whatever only reads it uses the lock (`node/txn/mod.rs`). That can't make the turn longer. The requests that change a file were listed already.

**Test.** The trial `seek-hole-beside-a-truncation`.

**Cost.** None is known.
