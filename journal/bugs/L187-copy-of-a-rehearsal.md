# L187: a rehearsal's copy was served in place of the true disk

**How it showed.** An independent tester of the notes found it. A move was rehearsed with an accepted copy, and the true disk then moved there and was used. When the copy came back under a new server, it was served and mounted without a synced file. The mount then refused the true disk.

**Cause.** Since the fix of [L185](L185-older-id-and-a-new-server.md), a store marked no id that was accepted later than its disk's. A mount never had. A rehearsal's copy has the later id.

**Fix.** That part of L185's fix is undone (`cluster/seen/stores.rs`). A mount marked the other ids at the disk's new address. Another tester showed that to be too little, if the former store still ran or the disk moved on.
Now mounts [judge as servers do](L182-mount-after-a-move.md): an id that was replaced is refused at every address. They keep one exception, `forget_rehearsal`, so that the true disk can come to its rehearsal's address.

**Test.** The trials `copy-of-a-rehearsal-comes-back`, `copy-of-a-rehearsal-and-a-new-store` and `copy-of-a-rehearsal-after-a-doubtful-move`.

**Cost.** [H187](H187-true-disk-after-an-older-id.md).
