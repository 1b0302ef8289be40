# L232: backups of three disks that were a moment apart were served, and were damaged

**How it showed.** An independent tester of the operator's tools found it. The third disk was copied up to 0.2 s after the first two, on a volume that was nearly full. The restored set was served, and synced files gave `EIO`.

**Cause.** Only the first two disks get each batch. The others get a note a heartbeat later, and a rest that is cut short can end sooner. So the third disk was overwritten with nothing on it to say that the journal had gone further.

**Fix.** Space leaves its rest only once every disk has a note from after the batch that freed it (`cover` in `server/journal/notes.rs`). That holds for discards too.

**Test.** The trial `backups-a-moment-apart`.

**Cost.** With more than two disks, a settlement that cuts a rest short first writes a note on each disk, and flushes.
