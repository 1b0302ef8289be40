# L19: a wiped last batch lost a sync, and a later file with it

**How it showed.** On one disk the leader crashed just after a sync, and both copies of that batch were wiped. The next leader carried on without it. Nodes then disagreed on a file, and space that the batch had granted was granted again, so a later synced file was overwritten.

**Cause.** A batch of which nothing is left looks like one that was never written. Only a note could say otherwise, and that came a heartbeat later.

**Fix.** Nothing is acknowledged until something else on the disk says that its batch was whole. With several disks the spare always did. On one disk the leader now flushes a *receipt* after each batch: the second flush that [110](../decisions/110-rot-or-a-torn-write.md) declined.
A journal that ends before its receipt is refused. The two copies lie on either side of a superblock, so that one stretch of damage can't take them and the journal and leave a volume that opens.

**If the receipts are wiped too,** whoever has heard of the batch says so. The store gathers what they say, since every new leader must come to it first.

- The leader tells the store where each batch ends, and notes that in its `--state-dir`, before it acknowledges anything. The store notes it in its own. Nodes hear it with each commit and heartbeat, and standbys from the store.
- Each of them tells a store that has restarted, in its first words.
- A new leader that finds less writes nothing, and exits. So does the checker report it.
- The store remembers where its last 32 leaders began. If a witness comes late, and one of them began too early, the disk counts as rolled back and the volume stops.

On Ceph there is no store, so the leader notes the end in the image's record, alongside its receipt. That is one more small write for each batch. The record outlasts every process, so it needs no other witness.

Having nodes tell the leader instead was rejected. They come after it has begun to give the same space out, and nothing would keep the next leader from serving.

**Test.** The trials `wiped-last-batch`, `wiped-last-grant`, `wiped-batch-and-receipts` and `wiped-batch-and-one-witness`, which tries five witnesses, each alone. And `a_batch_that_was_acknowledged_is_missed_though_no_trace_of_it_is_left` in `hostile/last_batch.rs`, and on Ceph `a_journal_that_ends_sooner_…` in `store/ceph.rs` and `batches_that_left_no_trace_…` in `e2e/ceph.rs`.

**Cost.** On a volume with one disk each batch takes two flushes in a row, so a sync takes three where it took two. With several disks it takes one more round trip. Two more sectors are in use (format 8), and the stores' protocol has version 3.

An independent check cut the power of a whole cluster under syncs, seven times each with one disk and with two. No start was refused, and the last synced file was always there. It read that a new leader writes a note before it acts on the last batch.

**Still open, and no fix is possible:** every process has died, and every note is lost (`wiped-batch-and-no-witness`, expected to fail). Take a second history, in which the power fails just before the batch is written, and the notes are lost likewise.
Every byte that is left is the same in both, so whatever starts does the same in both. In the second nothing was acknowledged, and the volume must be served. A further copy only adds one more place to wipe.
The trial leaves the store's own header, whose count of flushes other writes could have raised as far. A copy of the end in there would pass the trial, until that sector was put back too.

**Changed tests.** A developer who didn't write the witnesses checked what they changed. `store/strangers.rs` only fills in the hello's new field.
`wiped-batch-and-receipts` and `only-disk-and-new-servers` are unchanged, and must now pass. The two that are expected to fail in their place also take away the witnesses that are new.
