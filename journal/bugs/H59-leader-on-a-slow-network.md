# H59: after the fix of H54, sound servers on a very slow network deposed each other

**How it showed.** An independent tester of that fix found it. With 60 KB/s for each connection to the store, it saw three failovers in 75 s. Syncs went on returning.

**Cause.** A link that falls silent twice over one long write counts as [clogged](H53-node-loses-long-packets.md), and its leader stops beating. The successor begins the same merge with the least patience, so by reading that merge never ends.

**Fix.** Once a second, a store tells its client that more of a long write has arrived (`chunk::ARRIVING`). So a slow link is never silent, and never starts that write again. One that loses long packets gets nothing through, and hears nothing.
The acknowledgements of TCP wouldn't do: a proxy gives them for bytes that it has only buffered.

**Test.** The trial `leader-on-a-slow-network`. `leader-loses-long-packets` and `node-loses-long-packets` show that a real clog is still noticed.

**Cost.** The stores' protocol goes from 3 to 4.
