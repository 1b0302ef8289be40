# L184: a store that a move had left behind made any backup pass for a copy

**How it showed.** An independent tester of the disks found it. The disk moved properly, and its former store later started again. When the new store died, the same server served an old backup at a third address, without a word.

**Cause.** A store was taken for the running original if it had all that its own address had noted.

**Fix.** It must have all that any place of its line has noted (`cluster/seen/places.rs`). Mounts ask no address that a move has overtaken.

**Test.** The trial `backup-beside-a-store-left-behind`.

**Cost.** None.
