# H59: after the fix of H54, sound servers on a very slow network depose each other (open)

**How it showed.** An independent tester of that fix found it. With 60 KB/s for each connection to the store, it saw three failovers in 75 s. Syncs went on returning.

**Cause.** A link that falls silent twice over one long write counts as [clogged](bug-H53-node-loses-long-packets.md), and its leader stops beating. The successor begins the same merge with the least patience, so by reading that merge never ends.

**Fix.** None was tried. A link whose bytes the peer's kernel goes on acknowledging shouldn't count as clogged. The fix of H54 stays, since without it every sync hangs for good behind a wrong MTU, which is worse.

**Test.** The trial `leader-on-a-slow-network`, which is expected to fail.
