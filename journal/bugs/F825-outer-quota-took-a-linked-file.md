# F825: a new outer quota took a linked file from an inner tree

**Found by** an independent test of the fixes of quotas. 0.2.0 has it too.

**How it showed.** A file had one name in a tree and one above it. Once a quota was set around both, the inner tree no longer counted it.

**Cause.** The relabelling met the file before the news showed that the two trees nest, and chose between them as if they lay side by side. After a move, a pass through the inner tree puts that right. Setting or removing a quota skipped that pass.

**Fix.** While one of a file's trees is filling, whether they nest is read from the directories themselves (`node/quotas/labels.rs`). Trees that are more than 256 levels apart still go by the news.

**A wrong guess.** At first every relabelling went through inner trees. That made those count as filling, and so [files could be moved into a full one](F233-an-outer-quota-lifted-an-inner-one.md). It was undone.

**Test.** `outer-quota-takes-a-file-from-an-inner`.

**Cost.** Shared locks on the directories above, for those files alone and only during a relabelling.
