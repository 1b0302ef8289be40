# L520: of more than eight programs that lost direct reads into one file, some weren't told

**How it showed.** An independent tester of the fixes of [H400](H400-syncs-after-a-failed-write-back.md) and [H460](H460-sync-after-anothers-lost-read.md) found it. Twelve programs each lost a direct read into a mapping of one file, and closed it.
Four then synced a directory with success, with or without those fixes. With them, three also synced the file itself with success, through a new descriptor, after another program's sync had failed. Without them all twelve of those syncs failed.

**Cause.** `note_loss` in `fuse/fillers.rs` told only programs that were among the file's last eight fillers. H400's fix spared a later descriptor once any other had failed, and so left it to that note to tell the loser.

**Fix.** A file remembers every program that has filled it, for as long as that lives. H400's fix is undone.

**Cost.** A few bytes for each such program.

**Tests.** The trials `other-syncs-after-twelve-lost-reads` and `twelve-lost-direct-reads`. Each failed 3 runs of 3 before, and passed 5 of 5 after.

An independent tester had up to 300 programs lose reads at once, and fewer while half of them were killed or the node was paused again and again, and each that synced was told, but for reads that weren't seen at all because their programs had a hundred threads or more each and the file had just been synced, which happened without this fix too ([L13](L13-read-into-mapping.md)).
