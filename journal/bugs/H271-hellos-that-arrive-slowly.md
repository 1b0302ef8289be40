# H271: a failover can fence nodes whose locks take over a lease to send

**How it shows.** An independent attack on the fix of H270 found it. Three nodes held 256,000 ranges each, and the link into the servers carried 10 Mbit/s. One leader was killed, and all three were fenced. With twelve nodes at 100 Mbit/s, leaders kept stepping aside, for 26 to over 45 s. It was worse before that fix.

**Cause.** A node isn't heard until its whole hello has arrived.

**Fix.** The leader takes the node's name from the front of the hello, and each further piece ends its silence. It tells the node so ten times a second, where it did every 64 KiB. `absence_timeout` still bounds a hello.

**Test.** The trial `long-hellos-on-a-slow-link`.

**Cost.** Nothing is granted until the slowest hello is in.
