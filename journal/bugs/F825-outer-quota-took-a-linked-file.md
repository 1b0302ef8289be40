# F825: a new outer quota took a linked file from an inner tree

**Found by** an independent test of the fixes of quotas. 0.2.0 has it too.

**How it showed.** A file had one name in a tree and one above it. Once a quota was set around both, the inner tree no longer counted it.

**Cause.** The relabelling met the file before the news showed that the two trees nest, and chose between them as if they lay side by side. After a move, a pass through the inner tree puts that right. Setting or removing a quota skipped that pass.

**Fix.** The shortcut is gone: every relabelling goes through inner trees, each once the news has its new place. `quota set` waits for those passes.

**Test.** `outer-quota-takes-a-file-from-an-inner`.

**Cost.** `quota set` and `quota rm` on a tree also read every inode of the trees within it.
