# H270: with many file locks held, one failover stalled the whole cluster

**How it showed.** An independent tester of the core found it. Each node held 256,000 `fcntl` ranges, which one user may, and the leader was killed. Six nodes stood still for 28 s. Of twelve, eleven were still stuck after 100 s.

**Cause.** A node declares all its locks in its hello, and waited half a lease for the welcome. The leader entered all nodes' locks side by side. Once the sum took longer than that, every node gave up and sent everything again, which added work. The leader also took those nodes for silent, and stepped aside.

**Fix.** The time that the leader takes over a hello counts against nobody (`server/sessions/greeting.rs`).
- It says `Working` while a long hello arrives, and while that waits or is entered. Each time, the node's patience begins again.
- From when it has the hello until it answers, it counts the node as heard.
- Declarations of more than one step take turns, so heartbeats don't wait behind all of them.

**Why it is safe.** `Working` gives no lease and no lock. Being heard only puts a fence off, as a welcome always did. Each step still checks that the hello isn't too late. A node still leaves a leader that is paused or replaced. Only four long hellos in a row count, so a node whose hellos all fail is still fenced.

**Cost.** The protocol has one more greeting. A failover still takes as long as entering all the locks does, and a node that dies meanwhile is fenced that much later. A node isn't heard until its hello has arrived whole, so one whose network needs more than a lease for that can still be fenced.

**Test.** `sim/tests/sim/declarations.rs` slows the new leader's steps. Its first test fails without the fix. The second holds the bound of four. The first case, with twelve nodes, now takes 5 s.
