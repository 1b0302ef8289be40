# L187: a rehearsal's copy was served in place of the true disk

**How it showed.** An independent tester of the notes found it. A move was rehearsed with an accepted copy, and the true disk then moved there and was used. When the copy came back under a new server, it was served and mounted without a synced file. The mount then refused the true disk.

**Cause.** Since the fix of [L185](bug-L185-older-id-and-a-new-server.md), a store marked no id that was accepted later than its disk's. A mount never had. A rehearsal's copy has the later id.

**Fix.** That part of L185's fix is undone (`cluster/seen/stores.rs`). A mount that follows a disk to a new address marks all the volume's other ids there as replaced (`cluster/seen/mounts.rs`).

**Test.** The trials `copy-of-a-rehearsal-comes-back` and `copy-of-a-rehearsal-and-a-new-store`.

**Cost.** [H187](bug-H187-true-disk-after-an-older-id.md). By reading, a mount likewise refuses a restored disk after it has followed the one from before the restore to that address. The refusal names the notes to delete.

**What is left,** as another independent tester showed. The mount still takes the copy, and then refuses the true disk, if the former store ran when it first met the true disk at the new address, or if the disk has moved on to a third. By reading, a move that is taken for a copy marks no ids, and marks made at other addresses aren't consulted. No fix was tried. The trial `copy-of-a-rehearsal-after-a-doubtful-move` is expected to fail.
