# Fewer packets for a change

## The problem, and how we knew

On separate machines 240 mounts made 345,000 of the 400,000 files a second that were offered. A bare TCP round trip took 2.5 ms between any two machines, but 8 to 11 ms to the leader.
Its packets were queueing. Each retag or deletion cost it 2.2 requests, 1.4 recalls and 1.7 messages of releases.

## How we counted

The segments are those of the leader's sockets, by `ss -ti`, both ways and with acknowledgements. A trace of the lock table said what each request and recall was for. The machine was very busy, so we use no times.
Mounts can't make that many files here, so they were given many changes and new directories with few files:

    shoal bench ingest --dir D --stores 4 --secs 40 --nodes 48 --rate 2000 --files-per-dir 20 --change-percent 50

The library ran the main job itself, with 48 nodes at 100,000 files a second. Both had 5 searches a second and no scan.

## What we found, and did

- **One `mkdir` switched whole paths off for 30 s.** A mount stops reading its callers' paths in a directory where a path has ended ([82](082-a-mount-reads-its-callers-path.md)), and a new name is such an end. So in every popular
  parent the mount went a name at a time. These were most of the looks. It now takes three ends in a row, and a name that leads to a directory starts the count again.
- **Passers-by stayed too long.** A mount kept each directory on a path for over 2 s, and for 30 s if it was busy or had been seen before. Among 240 nodes that lock is far likelier to be recalled than to be used again, and
  taking it again costs no message. Locks that come with a path now go within about half a second, and the kernel is promised them for 100 ms (`node/locks/passing.rs`).
  82 rejected shorter promises because each would need a revocation. They need none if they simply run out.
- **A new directory asked twice,** to see that the name is missing and then to make it. So did `unlink` in a directory that was at hand. Each is now one request.
- **Three fifths of the leader's reads for locks were for the file at the path's end,** which nobody else wants. The node now reads that leaf ([118](118-the-node-reads-the-last-leaf.md)).
- **Linux acknowledged most messages as soon as they were read.** `TCP_QUICKACK=0` before each read lets the acknowledgement wait for the next message. That saved 6% of the segments, with no retransmission.
  We had hoped for more, but a node is often silent for the 40 ms that Linux will wait.
- A path took the locks' mutex three times for each name, and now takes it once. Its grants no longer name leaves for items that come with them.

## The counts

For one change, with all that the job does besides. One run each.

| | Mounts, before | After | Library, before | After |
|---|---|---|---|---|
| Requests | 2.02 | 1.54 | 1.65 | 1.65 |
| Of those, looks | 0.74 | 0.17 | 0.35 | 0.35 |
| Recalls | 2.37 | 1.53 | 0.60 | 0.46 |
| Messages of releases | 2.57 | 1.73 | 0.77 | 0.63 |
| Segments to and from nodes | 9.6 | 6.7 | 5.3 | 4.6 |
| Segments to and from stores | 2.2 | 2.1 | 3.6 | 2.3 |
| **All segments** | **11.9** | **8.8** | **8.9** | **7.0** |

The mounts' volume was so small that the leader had it all cached, so only the library shows the gain in reads. For 1,000 files by library, multiply by ten.
Random names in 2,000 shared directories, by mount and by full path, cost 1.4 requests for a file both before and after.

In these short runs a sixth of the changes meet a file that its maker still holds, which is most of the recalls that are left. That fades as the volume grows.

## What it costs

A program that comes back to another node's directory every second or so asks twice rather than once before its mount keeps the locks. If it comes back less often than every 3 s it asks each time, as it did for the file's name before.

## What we left

- **The journal still writes one batch at a time.** Its writes and flushes already travel together, so its 22 ms were one of the leader's slow round trips and a flush. Two batches in flight would break the rule that only the last can be torn.
- **Merging on the leader.** The helping servers had done 1,055 of 1,091 jobs. The leader's checking reads inner pages that its own readers need anyway.
- **The status call** asks each store one question, on a connection of its own.
- **A retag's second request,** from a shared lock to an exclusive one, is made only if another node holds the file: for one change in twelve here.
- **Processor time by library is still 1.43 times that without changes** (24 nodes, side by side; the aim is 1.25). The largest part of the difference is waking threads, and no function of ours has 1% of it.
- **What grows with the nodes.** Each node costs four heartbeats and a commit a second, of four segments each. And its first files in each shared directory cost three requests: one for the directory and one for each writer's names.
  With 400 nodes for 30 s those were 4.4 looks for each change, against 0.35 with 48. With 1,000 nodes they are 300,000 requests, which is most of what a leader can serve in a run of 20 s. They are paid once.
- **Reading another node's new file** takes up to three recalls in a row, the writer's commit, and the reading of its run. Only shorter round trips help that.

## Planted bugs

One at a time, in a copy. The tests are in `sim/tests/sim/walks.rs`.

| The bug | A test that fails |
|---|---|
| The kernel is given a second, and the promise is noted as brief | `a_kernel_that_passes_once…` |
| No promise is brief | The same |
| No lock is ever met in passing | The same |
| A name that exists is taken for `mkdir` | `a_kernel_makes_a_directory…` |
| So is one that another node hasn't committed | The same |

The first and the last got past the tests as we first wrote them.
