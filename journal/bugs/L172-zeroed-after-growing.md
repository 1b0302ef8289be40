# L172: zeroing a range past the end wiped another node's write

**How it showed.** An independent tester found it, with no fault and no mapping. One node grew a file by `FALLOC_FL_ZERO_RANGE`. Another saw the new size, wrote there and synced. About one such byte in 50 was zero afterwards.

**Cause.** The call grew the file in one transaction, and zeroed the range in later ones. [L146's fix](L146-cleared-after-growing.md) put a wait between them, in which the lock could go to another node. Before that it never showed.

**Fix.** The range is zeroed first, and the file grows in the last step of that (see [W174](W174-append-into-a-zeroed-range.md)). Room is still checked before anything changes.

**Test.** The trial `write-into-zeroed-new-room`, which fails without the fix.

**Cost.** None.
