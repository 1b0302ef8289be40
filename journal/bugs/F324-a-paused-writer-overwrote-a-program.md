# F324: a paused writer overwrote a program that had started meanwhile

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

## Stores to a mapping

| Option | Verdict |
|---|---|
| Refuse the write-back | It loses a store that has been made |
| Fail the fault | `SIGBUS` for that node's mere readers too, since a fault doesn't say which it is |
| **Hold the fault up until the program ends** | Built |

A node without a lease has lost all its pages, so every later store begins with a fault. A fault for a page that could be stored to now makes the same check as a write, in the transaction that gives the page (`node/ops/read.rs`). A check before that transaction could be overtaken by a second lapse.

We had feared that a page which stays locked for hours would hold up recalls. It doesn't: the fault counts as a read that waits for a lock, and drops already go round those. While it waits it holds the file's lock only shared, so the running program keeps its pages. To retry the fault itself would have taken them away each time.

**Cost.** Two lookups in a map for each such fault on a file that has had an execute bit, and one round trip after a lapse. While the program runs, the node asks again at each heartbeat. Loads wait as well as stores, in any mapping of that file on that node, since they share the pages. `read` doesn't wait, and a waiting program can be killed.

**Tests.** `paused-writer-overwrites-a-program` and `paused-mapper-overwrites-a-program`. The second used to expect `ETXTBSY` from a store, which has no way to give an error. It now asks the running program for its text.

**Two scenarios of `sim/pages.rs` then got `TextBusy`** from a fault, for files that nobody ran. The simulation's files have execute bits, and its stand-in for the kernel faulted without having opened them as a writer. That went unnoticed while a file was among the 4,096 that are remembered as idle, and these two have 12,000 and 24,000. The stand-in now notes the use, as a mount's `open` does. No program can get that error from a fault: a mount's handle counts as a writer for as long as it is mapped, and if the check fails even so, the mount asks the other nodes and tries again.
