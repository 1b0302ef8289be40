# A key for each machine

**The problem.** All machines shared one key, so an evicted or stolen one could mount again at once. Shutting it out meant stopping the cluster to hand out new keys.

## Who signs

The authority's private key was thrown away when each cluster's keys were made, so no existing cluster could sign anything.

| Option | Verdict |
|---|---|
| Keep the authority's key from now on | Existing clusters would have to stop once. And the manual tells people to copy that directory everywhere |
| Self-signed keys, and a list of those allowed | Every process needs the list before it trusts anybody, wardens included, but the list is behind the stores |
| **The cluster's client key is a second authority** | Chosen. A trust anchor is only a name and a public key, so each process derives it from files that it has. Nothing is handed out, and qemu takes the new keys too |

The price is that the cluster's key can't be revoked: its holder could sign another. Keys are listed in the volume before their files are written, so `revoke` can tell a misspelt name from a real one. So `issue` needs a running cluster, and a new one's first store starts on the cluster's key.

An id is a hash of the public key. The first plan was the certificate's fingerprint, but an ECDSA signature `(r, s)` has a twin `(r, -s)`, with which the holder could have changed that.

## Where it is enforced

A revocation list in rustls acts only at handshakes. So `Env::secure` wraps each connection of a machine's key, and every read and write compares one counter. No protocol knows of revocation, and none can miss it. An idle connection isn't woken, since it can do nothing without being checked. Connections of the cluster's key aren't wrapped at all.
A store finishes the handshake and then says why it refuses. With a bare TLS alert, a mount would have taken it for a stranger on the port, and dialled for ever.

## How it spreads

The first design recorded it in the journal, and then told the stores. Reading the journal's writer showed that to be wrong: each batch has a spare on the second disk, so with that store down nothing would be revoked anywhere. And a store's machine may be the one that was lost.
Now the set only grows, and is merged in any order. The leader refuses the key at once, tells each store, and records it, all side by side. Each store answers with its whole set, so a successor learns what its predecessor couldn't record. The command opens only the first disk.

Nodes that are connected with the key are evicted too. Otherwise a leader that had revoked most of its nodes would think itself cut off, and step aside.

## Left out

Nodes aren't told, so a revoked key that also takes over a service's address can pose as it to them. A leader that lies can ignore the order.
