# D30 to D35: limits that are losses, wrong answers or errors (open)

The manual called these limits. Each now has a trial that is expected to fail. No fix was tried, and the last column is by reasoning.

| | Trial | What it shows | Is a fix left? |
|---|---|---|---|
| D30 | `witnesses-go-back-with-the-disk` | An old disk opens if its witnesses went back with it | No: every byte that they can read is as it would be after a loss of power at that moment. The last second of notes could be saved by syncing each before its commit is answered; the trial doesn't cover that |
| D31 | `witnesses-left-out-of-a-claim` | A disk opens for witnesses that a claim left out | No: nothing that they hold or reach has heard of the claim, so it is a plain restart to them |
| D32 | `long-appends-interleave` | Two nodes' appends of 32 MiB are mixed | None is known. FUSE sends a long write in pieces, and doesn't mark the last |
| D33 | `lease-ignores-another-node` | A write lease is granted on a file that another node has open | None is known. FUSE passes on neither leases nor watches |
| D34 | `allocated-room-is-taken` | A write after `posix_fallocate` gets `ENOSPC` | A ledger of reserved space would cover the first write. Every overwrite needs new sectors |
| D35 | `unseen-description-locks-get-a-false-deadlock` | A description lock gets `EDEADLK`, where ext4 waits | The request doesn't say which kind of lock it is. It [has been mended](D35-description-locks-and-deadlock.md) for a program that the node can see |

## D30's last second

The leader now syncs its note before it acknowledges a batch, beside the receipt's flush. It is on the roster, and every member must vouch, so its note alone is enough. The test is `a_leaders_last_note_outlasts_a_loss_of_power`.
Each sync waits for one flush of the leader's own disk. A leader steps aside if that takes 5 s.

## What a fix of D34 would take

These were weighed by reading the code, and none was built.

| Option | What it lacks |
|---|---|
| Set the range aside in the node's own space, as for a mapping's holes | It ends with the last close, and other nodes' writes can't use it. So `fallocate -l` followed by a writer gains nothing |
| Write zeros, and let an overwrite borrow from the reserve | `fallocate` would take as long as writing, and `FALLOC_FL_KEEP_SIZE` would leave sectors past the end. A snapshot keeps the old sectors, so the write can still fail |
| Record the reserved bytes in the inode and the totals, and count them as owed | It is the whole fix, and new stored data. So it needs a feature, a kind of grant that may use those bytes, and the checker |
