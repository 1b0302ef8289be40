# Telling of stamps, and watching them

## The problem

Each check of a busy directory's permissions cost [a tally](adding-up-stamps.md). A shared file took eight messages and five round trips, two of them to other nodes.
We blamed shared directories alone. But 240 mounts with none made 23,000 files a second, and 47,000 once retags and deletions were off too (one run each, on a noisy host).
A trace showed why: in a short run most of those visit a directory that is still being filled. Even with telling, below, each visit cost 14 tallies and a commit, as its owner lost the directory and took it back.

## One packet a file can't be had

A `GETATTR` may be a `stat`. Two of those must differ if another node's change came between them, and agree if none did. So either each asks, or each change tells all who might not ask. A create has two, and its change must be known.

| Rejected, on paper | Why |
|---|---|
| Mount without `default_permissions` | The kernel then opens FIFOs, sockets and devices, adds `inotify` watches and follows `..` with no check and no request. `FUSE_POSIX_ACL` turns it on anyway. And a request has no groups, which `/proc` can't give for callers that are unseen or that act with another's credentials |
| Lend only the permissions | [W630](../bugs/W630-timeouts-that-stand-still.md) |
| Say "now" while some create is held open on purpose | It holds a writer for each directory all the time: 100 of 480 |
| Let an answer hold for a few milliseconds, and have changes outwait it | Four messages, but one node can show new times and a later call on another the old |
| Answer readers in rounds, and their changes together | Four messages, but each round waits for its slowest node |

## What was built

- **Telling.** A request for the times makes its sender's stamp final. That node then changes the directory without asking, and tells the server before the call returns, with its locks pinned. Six messages and three round trips, and no mount waits for another.
- **Watching.** A node that keeps getting the same sum asks for a watch, and answers by itself until another node's change ends that. An only watcher needn't tell of its own changes either. So an owner keeps its directory jointly through a visit, and commits nothing for it.
  An only writer now takes the directory exclusively only if it has had to ask for names.

At 400,000 files a second that is still 60,000 requests, so the peak needs the locks spread over other servers.

## The numbers

240 mounts on 32 idle cores for 13 s, release builds without link-time optimisation, alternately. No answer was wrong.

| | `5e2b5dba` | With both |
|---|---|---|
| Files a second | 33,129; 32,763; 32,640 | 39,050; 39,445; 39,517 |
| Search p99, ms | 67; 86; 76 | 64; 78; 52 |
| Sync p99, ms | 472; 71; 70 | 85; 91; 78 |
| Requests for locks, for 1,000 files | 174; 172; 173 | 79; 80; 79 |
| `--random-names --full-paths`, one run | 22,880 | 28,598 |

With watches switched off, one run made 20,914. That overstates them, since a visited owner then never takes its directory back. Telling alone wasn't timed on idle cores. By counts, with 48 mounts and no shared files, for each retag or deletion:

| | Tallies | Other requests | Recalls | Commits |
|---|---|---|---|---|
| Telling alone | 14 | 2.8 | 3.9 | 1.1 |
| With watches | 3.6 | 1.2 | 1.4 | 0.24 |

The same change remembers eight threads where it remembered one, which spares two `tgkill`s a file. That wasn't timed apart.

## The limit

**The target of 87,000 is missed.** With no shared files, changes or searches at all, 240 mounts made 51,000. That is eleven requests of about 50 µs. With warm caches one takes 16, of which three fifths is the kernel's.
The profile is flat, and [no scheduling that we tried](steering-callers.md) keeps the caches warm. Fewer requests would take loans that aren't safe.

## What it costs

A change waits a lease for a watcher that has gone silent. A node of the library that meets watchers takes two more round trips.

## Planted bugs

Each was caught, by `sim/crowds.rs`.

| The bug | Test |
|---|---|
| A change returns before the server has heard | `watchers_and_writers_agree…` |
| The server stops no watchers | The same, and `a_mount_that_keeps_reading…` through mounts |
| A new holder's stamp isn't final beside a watcher | `watchers_and_writers_agree…` |
| A watch outlives its connection | `a_watcher_that_is_paused…`, written because the first test missed this and the next |
| A new leader takes a change before all nodes have come over | The same |
