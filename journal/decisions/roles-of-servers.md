# Servers take roles, and the locks are spread by default

**The problem.** A retag or deletion of another node's file is a request, a recall, a release and their answers. At 4,000 a second, with 20,000 files
in shared directories, that fills the leader's link before any processor is busy. Spreading was off, since [it hadn't paid](115-spreading-the-locks.md#measured).

**The choice.** Keep `spread/`, and stop its servers from doing anything else that nodes would wait behind.

- With five servers or more, half of the standbys that don't search grant locks. The others merge. One lock server alone would only have the leader's load.
- A job goes to a lock server only if it is late. While there are any, it goes neither to the leader nor to a searcher, unless no other server is left.
- Busy directories are dealt by their share of the last 8,192 requests. In turn, the popular ones loaded their servers unevenly.
- A lock server may be silent for half a lease. Hosts stall for up to 900 ms, and each loss moves all locks twice.
- The leader reads back fewer of a helping server's pages, and no inner ones while the locks are spread. Not measured by itself.

| Other option | Why not |
|---|---|
| Delete `spread/` | Nothing else takes changes off the leader |
| Batch lock traffic, to one packet a change | A node makes 17 changes a second, and its writer waits for each. There is little to batch. Not tried |

## Measured

Single runs. One machine of 32 cores, 240 library nodes offered 400,000 files a second, 7 servers, 4 stores, `--network rtt=2ms`:

| | Files a second | Leader's packets a second | A change |
|---|---|---|---|
| Not spread | 385,000 | 40,700 | 32 ms |
| Spread | 281,000 | 13,700, and 12,000 to 16,000 at each lock server | 54 ms |

**So on one machine it costs:** that ran out of cores. It is for a leader whose link is the limit. `leader_locks_per_s=1G` turns it off.

On 87 separate machines, with 11 servers and several other changes, 240 mounts made 298,000 files a second, and `shoal run` held 400,000.

## What that trial showed to be wrong

| Seen | Cause | Now |
|---|---|---|
| A second run had all 100 shared directories on one server: 85 ms a shared file against 13 | A map had to be 16 leases old to be replaced, and tallies weren't load | Replaced after three seconds. The 16 leases are between two such deals |
| Six seconds on the leader between two maps | Fixed waits for offers and for load | It waits only until the offers are back, and for two heartbeats of load. A new leader takes `leader_timeout` more |
| Shared files stalled 1.3 s at each move | By reading: a tally during a move fell back on recalling every writer | It asks again. That counts as a waiting request, so a silent node is still fenced |
| Chunks piled up with 1,000 nodes | A round took at most 1,024, about a second's worth | Twice as many with six servers, thrice with nine |

With 12 mounts and 7 servers on one machine, a new leader spread the locks after 1.5 s, against 3.0 before. The other gains have not been timed here.

## Changes to old files

On a volume of 12 million files, a change by mount costs 1.04 requests, 0.12 recalls and 0.5 releases. By library it is 1.03 requests and 0.03 recalls.
The 2.3 recalls of a short run come with changing files in directories that are still being filled.
