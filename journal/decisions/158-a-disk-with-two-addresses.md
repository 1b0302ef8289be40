# 158. A disk with two addresses

## The problem

Clients must find the store that has taken over, within a second or so. A machine that loses power closes no connection, and a link bears 3 to 6 s of silence before it dials again.

## Options

- **Move one address between the machines.** That needs a shared subnet and another daemon, with an election of its own.
- **Have the stores tell clients of each other.** A client that starts while the first is down would know no second. Messages would change too.
- **Write both in the disk's address,** as `HOST:PORT+HOST:PORT`. Addresses are already strings in signposts, in the configuration and in messages, so nothing stored or sent changes. This is what we chose. Release 0.3.0 can't dial such an address, so every process must be upgraded first.

A client dials both at once, and takes whichever greets as NBD does. A standby gives a greeting of its own, which `shoal disks` reads too.

Shortening the links' patience would drop sound connections on a slow network. So a link to a pair pings after 250 ms of silence, and after 250 ms more starts to dial the other address. It gives its connection up only once that one serves. Unflushed writes are then sent again, as after any restart of a store.

## What it costs

A disk with one address runs none of this. With two, each dial opens a second connection, and a link that waits sends a ping four times a second.
