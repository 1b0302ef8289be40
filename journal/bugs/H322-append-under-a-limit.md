# H322: under a limit on file sizes, an append failed after another node had emptied the log (open for a limit that is set after the `open`)

**How it showed.** An independent tester of the clients found it. A program ran under `ulimit -f`, and its log was emptied from another node. Its next append got `SIGXFSZ` or `EFBIG`. Its appends could also pass the limit, after another node's.

**Cause.** The kernel holds the limit against the size that it has, before it sends a request. A node that only appends to a file wasn't told of new sizes.

**Fix.** A handle whose opener has such a limit counts as one that needs the size, like any other that writes.

**Cost.** Each `open` with `O_WRONLY | O_APPEND` reads `/proc/PID/limits`. Under a limit, other nodes' appends and truncations wait until this node's kernel has the size.
In an independent check, four appenders with limits on two nodes made 4,050 appends in 3 s, against 49,400 before. An idle one on a paused node holds the others up for a lease.

**What is left.** We don't hear of a limit that is set later, or of a descriptor that is passed to a program with one. Telling every appender of every size would mend that, and make each append to a shared log wait for all the nodes that write it. That wasn't built.

**No append passes the limit now.** One from a kernel that is behind takes the slow way anyway. There the node reads its caller's limit, and the transaction fails with `EFBIG` if the true end would pass it (`Place::EndWithin`).
A local file system would write the part that fits, and then send `SIGXFSZ`. A caller outside the node's PID namespace has no number to ask about, which is left as part of K4. The trial `append-past-a-later-limit` failed before.

**Tests.** The trial `append-under-a-limit` fails without the fix. `append-under-a-later-limit` is expected to fail.

**Seen once since.** In an independent check of the promises (`sizes`, seed 266536), an append got `EFBIG` 1.5 ms before another node's `truncate` returned, and 4 ms after a third had appended at the new end. By reading, the kernel holds the limit against its own size without asking, and kernels are told one after another, as in K3. It has no trial of its own, and no fix has been tried.

**A fix that was tried.** Only a size that is too large refuses an append, so it is enough to tell appenders of truncations. That made `append-under-a-later-limit` pass twice. The tests of sizes passed too, but an independent test found that it cost other nodes their work. An idle appender's look took the file's lock from a writer that was paused, or from a truncating node that lacked a store. So it was undone. The history has its code.
