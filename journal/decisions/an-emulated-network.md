# An emulated network

**The problem.** On separate machines, round trips and the leader's packets decide the main job. Loopback shows neither, and our kernel has no `netem`.

| Option | Verdict |
|---|---|
| A TUN device and a namespace for each machine, as in the prototype | One thread copies every byte twice, and each process needs its own namespace and address |
| Delays inside `env`'s sockets | No root needed, but test code in every connection, and no acknowledgements or retransmissions. Not built |
| A proxy for each listener | Servers publish their own addresses. Not built |
| **A netfilter queue on loopback** | Chosen. The cluster runs unchanged, only headers are copied, and each listener has a thread |

The kernel lacks `nft`'s queue statement, so the rules are `iptables`'. The `nfq` crate can't wait with a timeout, so we speak its few messages ourselves.

**Measured.** At 9,000 packets a second, packets were 0.02 ms late on average. A link of 1,250 KB/s copied 3 MiB at 1.2 MB/s.

**What it costs.** With 240 nodes at 300,000 files a second, the benchmark's processes took 3.4 cores where they take 0.14. Some of that is the receivers' share of TCP, which now runs there. On four cores that swamps the times, so trust only the counts.
