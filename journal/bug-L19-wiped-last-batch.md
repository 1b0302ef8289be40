# L19: a wiped last batch lost a sync, and a later file with it

**How it showed.** On one disk the leader crashed just after a sync, and both copies of that batch were wiped. The next leader carried on without it. Nodes then disagreed on a file, and space that the batch had granted was granted again, so a later synced file was overwritten.

**Cause.** A batch of which nothing is left looks like one that was never written. Only a note could say otherwise, and that came a heartbeat later.

**Fix.** Nothing is acknowledged until something else on the disk says that its batch was whole. With several disks the spare always did. On one disk the leader now flushes a *receipt* after each batch: the second flush that [110](110-rot-or-a-torn-write.md) declined.
A journal that ends before its receipt is refused. The two copies lie on either side of a superblock, so that one stretch of damage can't take them and the journal and leave a volume that opens.

We considered having each node say, as it resumes, how far it has heard. That helps only if a node survives, and only if it is heard before the new leader gives the same space to another. The receipt needs neither.

**Test.** The trials `wiped-last-batch` and `wiped-last-grant`, and `a_batch_that_was_acknowledged_is_missed_though_no_trace_of_it_is_left` in `hostile/last_batch.rs`.

**Cost.** On a volume with one disk each batch takes two flushes in a row, so a sync takes three where it took two. Volumes with several disks pay nothing. Two more sectors are in use (format 8).

An independent check cut the power of a whole cluster under syncs, seven times each with one disk and with two. No start was refused, and the last synced file was always there. It read that a new leader writes a note before it acts on the last batch.

**Still open.** If both receipts are wiped too, the sync is lost and nodes disagree (`wiped-batch-and-receipts`, expected to fail). A node that says how far it has heard would catch that whenever one survives, and has yet to be tried.
