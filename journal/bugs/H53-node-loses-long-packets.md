# H53: a node whose long packets to a store were lost kept its locks for ever

**How it showed.** An independent tester of the cluster's core found it. As with a wrong MTU, the node couldn't commit, and `ls` on a sound node hung behind it.

**Cause.** A node that is late with a recall renews its lease only if the stores answer. It asked them over its link for small questions, which worked.

**Fix.** A link for data is *clogged* once two connections in a row have fallen silent over the same request, or one has and the next handshake times out while the store answers other links (`disk/nbd/link.rs`). The first version lacked the latter, and failed the trial: TLS sends long packets too. Such a node renews no lease until that ends, and so is fenced. A disk that is only slow answers pings, and clogs nothing.

Ceph's client has no such sign. There the node sends a request of 64 KiB that changes nothing, and reads as much, before it renews its lease. A slow OSD elsewhere holds neither up.

**Tests.** The trials `node-loses-long-packets` and `ceph-node-loses-long-packets`.

**Cost.** It takes about 20 s to notice. At first a slow network counted as clogged too ([H59](H59-leader-on-a-slow-network.md)). On Ceph only the ways to the two OSDs that answer those requests are tried.
