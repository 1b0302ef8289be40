# F320: a leader on a lossy link no longer stepped aside

**Found by** an independent attempt to break [H661's fix](H661-a-full-link-fenced-healthy-nodes.md).

**How it showed.** Half of the packets at the leader's port were dropped. Each node made about 57 syncs, and the worst took 40 s. Before that fix they made about 570, and the worst took 5.6 s.

**Cause.** A congested leader missed nobody, and loss looks like congestion.

**Fix.** The two aren't told apart. Round trips would show a queue, but delayed acknowledgements add as much, and a link that is policed has none.
So a congested leader steps aside once most nodes' heartbeats are missing, if it has had a standby (`server/members/mod.rs`). Only that server can show whether another link is better. It doesn't pass the lead on again until the losses have ended.

**Wrong guesses.** The first version asked whether there is a standby now, and the trial still failed: the same losses had dismissed it as a helper. Wardens whose answers were lost also counted as in reach.

**Test.** `lossy-leader-steps-aside`, in which that takes 5 to 7 s.

**Cost.** An overload that silences most nodes costs one failover.

The same test saw a loop of `flock -w 0.1` wait too long for a silent node. That is [mended with F308](F308-a-store-that-only-the-servers-reach.md).
