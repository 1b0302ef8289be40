# Giving back sooner

## The problem

After [81](081-a-path-in-one-request.md) a change by library still caused a recall. A trace of the leader's table showed whose locks those were: the last node to delete in that directory, and the file's maker.
Both had finished long before, but a lock was kept for a second and a half after its last use. A recall wakes two processes while a caller waits. A release goes with the heartbeat, and wakes nobody more.

## The choices

We had meant to give locks back *with the commit*. But a node already looks for idle locks at every heartbeat, and passes over those with uncommitted changes. Doing so at each commit too would be a second way to the same end,
and a program that syncs every file would pay for it at each sync. So we only shortened the idle time, to a quarter of a second. A lock that turns out to be wanted again is still kept for thirty seconds the next time.

One build, with only that time changed. 48 library nodes at 150,000 files a second, on a very busy machine; for 1,000 files, of which ten are changed:

| Idle time | Requests | Recalls | Processor time for a file |
|---|---|---|---|
| 1.5 s | 21.4 | 13.4 | 36.6 µs |
| 0.25 s | 23.5 | 6.9 | 34.0 µs |

The further requests are the cost, and were for names in shared directories. A program that touches a file every second or so asks for its lock twice rather than once.

Releases were then the commonest message, and each took the leader's mutex by itself. Now up to 64 go in one message, and under one hold: 8.5 messages for 1,000 files, where there had been 31.6.

## What must not go back too soon

`a_kernel_never_hides_a_change_that_another_node_has_seen` failed while we tested this, and also with our changes switched off. A listing from a view recalls only the directory's inode, but it was the recall of a *name* that waited
for the holder's kernel to finish a rename. So one node listed the new name while the other still showed the old. Now a directory's inode doesn't go, recalled or idle, while our kernel may hide a change to its names.

That alone made the test run out of time. The wait needs the kernel's lock on the directory, and the next rename held that lock while it waited behind the recall. But a request to change a name proves that the earlier ones
are over, so it now ends the wait (`Node::names_shown`). Some waits still last until the name's promise runs out, which for a file is 150 ms. With a starved process renaming all the time, 82 recalls took over 62 ms in 1,500 listings. [114](114-the-end-of-the-list.md#a-recall-that-waited-for-itself) found why.

## Not built: a small commit in its message

That was to make forced commits cheap. But only one change in twelve forces a commit, and what it forces is the node's whole open set, which in the main job is far from small. A commit's writes and its flush already
travel together, so the message would save one round trip of three. The case for it is [thousands of nodes that write little](047-ten-thousand-nodes-and-a-trillion-files.md), and that case still stands.

## Planted bugs

| The bug | A test that fails, in `sim/tests/sim/walks.rs` |
|---|---|
| An idle lock goes though its change isn't committed, and the assertion against that is gone | `what_a_node_has_finished_with_goes_back_once_it_is_committed` |
| Only the first release of a message is sent | `a_retag_is_one_request_and_leaves_nothing_on_its_path_to_be_recalled` |
