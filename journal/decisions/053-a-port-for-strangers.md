# A port for strangers

**The problem.** Prometheus must reach every process. All other ports want the cluster's keys, and those open the whole volume, so a
monitoring system must not have them. The port for metrics is therefore open to whoever can reach it, in a process that holds leases.

| Option | |
|---|---|
| TLS with the cluster's keys | Gives the archive to the monitoring system. |
| TLS with keys of its own | One more thing to hand round, and a stranger can still cost a handshake. A proxy gives that to those who want it. |
| An HTTP library | Would need all the same limits put round it, to serve one request of which nothing is used. |
| **Plain HTTP, at a fixed pace** | Chosen, and the only one built: under 80 lines. The page holds only numbers, and the port is off unless it is asked for. |

A connection is taken every 50 ms at most, and has 5 s and eight reads. Those bound the sockets at 100 with no counting. A page takes
a node 0.6 ms of CPU, so a stranger can have about 1% of a core.

**A wrong guess: that the pace bounded everything.** The first test counted the process's own sockets, and passed. But what isn't taken waits in the
kernel, and this listener had the queue of all the others, 4,096 long, which is meant for every node connecting at once after a failover.
A thousand connections to one node, each sending all that it could:

| | Queued | Bytes in the kernel | Until a scrape got through, after the flood |
|---|---|---|---|
| The usual queue (14a34c5) | 974 | 119 MiB | 50 s |
| A queue of 128, with buffers of 8 KiB (acba810) | 112 | 1.3 MiB | 5.8 s |

A full queue would have been four times that, for each process of a machine, out of the memory that all its TCP connections share. The test now
reads the kernel's queues too.

**What remains.** A flood keeps Prometheus out for as long as it lasts, and `ShoalProcessDown` then fires. No member is held up.
