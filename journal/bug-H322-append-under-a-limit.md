# H322: under a limit on file sizes, an append failed after another node had emptied the log

**How it showed.** An independent tester of the clients found it. A program ran under `ulimit -f`, and its log was emptied from another node. Its next append got `SIGXFSZ` or `EFBIG`. Its appends could also pass the limit, after another node's.

**Cause.** The kernel holds the limit against the size that it has, before it sends a request. A node that only appends to a file wasn't told of new sizes.

**Fix.** A handle whose opener has such a limit counts as one that needs the size, like any other that writes.

**Cost.** Each `open` with `O_WRONLY | O_APPEND` reads `/proc/PID/limits`. Under a limit, other nodes' appends and truncations wait until this node's kernel has the size.
In an independent check, four appenders with limits on two nodes made 4,050 appends in 3 s, against 49,400 before. An idle one on a paused node holds the others up for a lease.

**A limit that is set later,** or a descriptor that is passed to a program with one, is never heard of. We thought that this needed every appender to be told of every size. But only a size that is too large refuses an append, so every appender is now told of truncations alone (`node/locks/growth.rs`).
A truncation then takes a round trip whenever another node may have the file open, and waits for a paused appender until its lease is over.

**No append passes the limit now.** One from a kernel that is behind takes the slow way anyway. There the node reads its caller's limit, and the transaction fails with `EFBIG` if the true end would pass it (`Place::EndWithin`).
A local file system would write the part that fits, and then send `SIGXFSZ`. A caller outside the node's PID namespace has no number to ask about, which is left as part of K4. The trial `append-past-a-later-limit` failed before.

**Tests.** The trials `append-under-a-limit` and `append-under-a-later-limit` fail without their fixes.

**Seen once since.** In an independent check of the promises (`sizes`, seed 266536), an append got `EFBIG` 1.5 ms before another node's `truncate` returned, and 4 ms after a third had appended at the new end. By reading, the kernel holds the limit against its own size without asking, and kernels are told one after another, as in K3. It is listed with K3.
