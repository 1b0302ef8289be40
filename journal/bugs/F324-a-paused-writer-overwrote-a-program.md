# F324: a paused writer overwrote a program that had started meanwhile (open for mappings)

**Found by** an independent test of locks. 0.2.0 has it too.

**How it showed.** A file was open for writing on a paused node. Another node started it. The first node's next `pwrite` changed the running program.

**Cause.** This is the mirror of [D3](D3-running-program-overwritten.md). A node without a lease counts as having no writer, and afterwards its handles wrote without asking again.

| Option | Verdict |
|---|---|
| Refuse or hold up the `exec` while any node that may have the file open is silent | Every start of a shared program would wait for a dead node, for a minute |
| Have nodes name their writers to the leader, as they do programs | A file often gets its execute bit after the `open`, so that means every file |
| **Ask again after a lapse** | Built |

**Fix.** After a time without a lease, the first change of a file that has had an execute bit asks the other nodes again (`node/locks/programs.rs`). It gives `ETXTBSY` while the program runs.
A caller that is only trying to start the file looks the same as one that has, so the writer asks 24 times before it gives up.

**Cost.** One round trip for each such file after a lapse, and a quarter of a second for each refusal.

**What is left.** Stores to a mapping. To refuse their write-back would lose them. To fail the fault would give `SIGBUS` to that node's mere readers too, since a fault doesn't say which it is.
The fault could wait until the program ends. That wasn't built: it would keep a page locked for as long, and other nodes' recalls would have to go round it.

**Tests.** `paused-writer-overwrites-a-program`. `paused-mapper-overwrites-a-program` is expected to fail.
