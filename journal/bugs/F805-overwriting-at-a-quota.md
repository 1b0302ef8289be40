# F805: at a quota, `cp` over a file left it empty

**Found by** an independent test of quotas.

**Cause.** Use can be beyond the limit, by the last write or because the limit was lowered. Truncating a small file then frees no room for writing it again.

**Fix.** Until it is closed, a truncated file may grow back to its former size (`node/quotas/overwrites.rs`). That alone would give the bytes twice if another file took them meanwhile. So use must also stay within what it was before, or 1 MiB beyond the limit.

**Tests.** `overwriting-at-a-quota-empties-the-file`, `overwriting-gains-no-quota`.

**Cost.** A few bytes of memory for each such open file.

## On two nodes

An independent test of the fix left a file empty all the same (`overwriting-on-two-nodes-at-a-quota`). A node that emptied its file while another node's was empty took that low use for the one to come back to.

Now the figure is that from before all the overwrites that overlap. A node that is overwriting beyond a limit puts it in its heartbeats, the first of them before its commit. The news gives the highest, and each such node takes that for its own. It [ends](F232-an-open-log-kept-a-quota-lifted.md) once other files take the room.

Two other ways were weighed. Counting an emptied file's bytes as used until it is closed would keep the room of a log that was truncated to free it. Judging each node by its own changes alone would give every node the whole limit.

**Cost.** Two fields in protocol 17, which are empty unless a quota is exceeded. Beside a leader of 0.2.0 the figure is each node's own.
