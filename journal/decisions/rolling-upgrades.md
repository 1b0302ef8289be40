# Rolling upgrades

**The problem.** Every handshake demanded equal version numbers, and the protocol's had risen fifteen times. So each upgrade meant unmounting 240 machines.
Messages are `postcard`, which has no field names: one new field makes an older peer misread all that follows it.

## How two releases talk

| Option | For | Against |
|---|---|---|
| A self-describing encoding, such as protobuf | Unknown fields are skipped | Rewrites some 200 types, many of them stored too, and lengthens each of the leader's packets. Not built |
| Only append, and ignore trailing bytes | No negotiation | Works only for the outermost type. `News` and `Status`, which change in every release, are nested. Not built |
| One protocol for the cluster, switched by `shoal upgrade` | One state to think about | Every connection must be remade at that moment, and the stores know nothing of the volume. Not built |
| **The newest common protocol for each connection, and fields marked `Since<N, T>`** | Costs no byte, and a new field is one line | The protocol is a thread-local during encoding, since `serde` has no context |

The range can't go in the hello, because the hello must already be encoded in some protocol. Nor in the invitation, which 0.1.0 must go on decoding in order to be told that it is too old.
So the client sends its release as it connects, without waiting for the invitation, and the agreement follows the invitation. That adds no round trip.
NBD already lets a client try options in turn, so stores have one option for each protocol, and now share the servers' number. A request may be sent again to a store that has come back as another release, so it is translated as it is sent.
A search's `ioctl` names its protocol and is refused at once if that is unknown, so equal releases pay nothing. Rings are shared memory, where two layouts would mean two copies of the code: a mismatch goes through the mount, as it did.

## Who is there

The leader knows each process by its live connections, and stores nothing about them. An open member with no connection counts as possibly old. Entering a connection and deciding to upgrade share a mutex.
Standbys are in no record, so a new leader waits a lease and two of its timeouts before it decides. At first it waited only the timeouts, and the simulation upgraded past an old standby that was still connected to a leader without power. One that is down isn't counted, and ends when it meets the upgraded leader.

A wrong guess: that any connection shows a living process. A standby's offer to grant locks is silent until it is needed, so one from a machine that lost power could have blocked the upgrade for the leader's whole term. It is no longer counted.

## Tests

The profile `rolling` of the check of the promises ran builds with protocols 16 and 17, whose hellos, news, status and messages with stores all differ. Seeds 728157 and 263958: 63 and 71 faults and restarts, and no violation.
By hand, 84bff8a7 found its volume clean after this release had written to it. After the upgrade it called the volume damaged, since it can't decode `Upgraded`. A `FeatureOn` now comes first.
Planted in the simulation, and each caught: older processes are still let in after the upgrade; a member with no connection is taken for new; a node that is joining is overlooked.

## What it costs

- A release that changes the format other than by a feature, or one that is skipped, still stops everything.
- An old server that is started after the upgrade while nobody leads takes the lead, reads the state and ends. That costs a failover.
- `wire_rules.py` reads declarations. It can't see a changed meaning, a hand-written encoding, or a new variant sent to an old peer. The soak runs against a make-believe next release, so the first real one must also be run against 0.2.0: `SHOAL=old NEXT_SHOAL=new tests/promises/run --profile rolling`.
