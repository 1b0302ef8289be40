# H510: a direct read into a mapping can stall for a lease beside other programs' opens (open)

**How it showed.** An independent check of the promises found it, in the profile `direct` with seeds 993224 and 470344, with no fault and a quick disk. A read of 16 KiB and two opens stood still for 1.5 s. A `read` and three syncs then gave `EIO`. Nothing was lost silently.

**Cause.** Not traced, and no fix has been tried: it was found too late. In one sample the reader was faulting its buffer in, while threads of the node waited for a page that they were to drop. The stall behind [H400](H400-syncs-after-a-failed-write-back.md) may have been this too.

**Test.** The trial `errors-beside-quick-direct-reads` counts such stalls, but has never yet shown one. `tests/promises/all DIR direct:470344:90` showed it on two builds.
