# H271: a failover can fence nodes whose locks take over a lease to send (open)

**How it shows.** An independent attack on the fix of H270 found it. Three nodes held 256,000 ranges each, and the link into the servers carried 10 Mbit/s. One leader was killed, and all three were fenced. With twelve nodes at 100 Mbit/s, leaders kept stepping aside, for 26 to over 45 s. It was worse before that fix.

**Cause.** A node isn't heard until its whole hello has arrived.

**Not built.** The leader could take the node's name from the front of the hello, and count it as heard for each piece, within the bound of four hellos.

**Test.** The trial `long-hellos-on-a-slow-link` is expected to fail.
