# F417: a follower missed a store to a mapping

**How we knew.** An independent test of backups found it. `--follow` had no line for a file that was stored to and stayed mapped.

**The cause.** Only the first round had nodes write their pages back.

**The fix.** While anybody follows, the leader asks for that each second, and waits for no answer.

**Tests.** The trial `follower-misses-a-mapped-store`.

**The cost.** While a follower runs, every node writes back its dirty mapped pages each second.
