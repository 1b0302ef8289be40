# K6: a late merge undid another node's `write`

## The problem

A direct read lands in an [orphan](L600-watches-that-end.md) on node A, and returns. Before A has looked at the orphan, node B writes one of those bytes, with the value that it had before the read.
A's merge finds the byte unchanged, and puts the read's over it. A punch did the same to a page of zeros, and so did a truncation that was followed by growth.
An independent check found it by argument. Pausing A while the read lands forces it.

## The options

| Option | Outcome |
|---|---|
| Compare the sector's pointer, or the file's `mtime` | Write-backs change both. Two nodes that read into alternate slices of one mapping would get `EIO` hundreds of times with nothing lost |
| Count `write` calls in the inode, and fail the sync if the count has moved | Likewise for one node that reads into a mapping while another writes elsewhere in the file |
| Keep the written ranges in the inode's tail, and let those writes win | It survives everything, and nobody waits. But there is room for about 20 ranges. A node that writes alternate slices overflows that in a millisecond, and a correct program then gets `EIO`. A buffer that `io_uring` keeps pinned would also lose reads that began *after* the write |
| Tell the watcher the range, and have it strike those bytes off | It needs no lock. But if the write then fails, the read is lost silently |
| Have every overwrite ask the nodes that have the file open | One more round trip for each handover of any file, and a wait for paused readers |
| **Have it ask the watchers, and let a lock say whether there are any** | Chosen |

## What was built

`node/locks/watchers.rs`. A regular file has no entries, so the first key of that kind is free, and it lies next to the body. A writer wishes for the whole inode anyway, so it gets that key with the body unless somebody keeps it.
A node keeps it from its first writable page until its last watch has ended. So files that nobody maps cost one look at the node's own locks, and no message (`writers_of_a_file_that_nobody_maps_ask_nobody`).

A writer that lacks the key sends its range to the key's holders. They look at their orphans, which takes no lock, and merge only if something has landed in that very range. A read that lands after the answer ran beside the write, so either may win.

**A watcher without a lease** isn't waited for. It knows that it was away, and compares the file's `ctime` with what it was when it let the lock go. If that differs, whatever landed meanwhile is discarded, and the next sync fails.
That is coarser than it need be: any change to the file counts. It takes a lapse, a read that lands during it, and another writer, all together.

**A merge may wait for the writer that waits for it,** if that one has a turn or is a truncation that a recall waits for. So the watcher waits for three leases at most, and then discards the bytes and fails the sync.

## What it costs

While another node watches pages of a file, each `write` to it takes two more round trips. Watches last while the file is mapped there.

## Tests

`late_bytes_undo_no_call_of_another_nodes_that_puts_the_old_ones_back` forces six kinds of call, and `a_write_that_could_not_wait_for_late_bytes_stays_and_their_sync_fails` the lapse. Both fail on the build before.
The simulation has `every_write_waits_for_a_node_that_watches_dropped_pages_until_that_ends`.
