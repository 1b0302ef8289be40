# F301: another node's read-ahead ended a paused node

**How it showed.** An independent test of the core found it. Reading nine files of a directory took the lock on the thirtieth, which a paused node had changed.

**Cause.** Guesses reached the server as needs.

**Fix.** An operation says whether it is a need, a guess or a chore. The lock table declines a request whose optional part a silent node holds. A guess is then dropped, a chore asks again after a heartbeat, and a program's call stops adding guessed names.

**Tests.** `fetching-ahead-ends-a-paused-node`.

**Cost.** One byte for each need, in protocol 17. Nodes and servers of 0.2.0 behave as before.
