# H460: one program's lost direct read failed another program's sync of another file

**How it showed.** An independent tester of [L380](L380-opens-beside-a-direct-read.md)'s fix found it. One program read directly into a mapping, synced and closed the file, and lost nothing. A second then lost such a read into that file, and the first one's next sync gave `EIO`.

**Cause.** That fix brought it about. It told all of the last eight programs that had filled the file.

**Fix.** Only the programs whose reads were lost are told (`note_loss` in `fuse/fillers.rs`). Where the node doesn't know whose read it was, it still tells them all, since silence would be worse. That is listed with L13.

**Test.** The trial `sync-after-anothers-lost-direct-read`, which failed 3 runs of 3 without the fix.

An independent tester had 2, 8 and 12 programs lose reads into one file at once, and found no sync of a directory that succeeded with this fix and failed without it, though some succeed wrongly either way ([L520](L520-more-than-eight-fillers.md), [L521](L521-read-into-anothers-page.md)).
