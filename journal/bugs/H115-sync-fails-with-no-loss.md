# H115: a sync beside a direct read into a mapping failed, though nothing was lost

**How it showed.** An independent tester of the fix of [L80](L80-a-cleaned-page-goes-unheard.md) found it twice: with forked workers that read into their parent's mapping, and with an `fsync` during one long read.

**Cause.** The node took a page that the reader's page table lacked for one that was being dropped. But `fork` copies no entry of a shared mapping. Why one was absent in the second case wasn't traced.
By reading, any write-back also counted as part of a drop of ours, though that was of other bytes.

**Fix.** Only a write-back of one page can be a drop's, and only within that drop's bytes. Any other is watched, and the kernel's cache says whether its pages have gone ([L111](L111-loss-forgotten-at-a-close.md)).

**Test.** The trials `direct-reads-by-forked-workers` and `sync-beside-a-direct-read`. Without the fix, 5 syncs of 10 failed in the first, and 2 of 76 in the second.

**Cost.** None is known.
