# H40: under `shoal run`, a file whose writer had exited couldn't be run

**How it showed.** An independent tester of the clients found it. A program wrote a script and exited without closing it. Running that at once gave `ETXTBSY`, on any node.

**Cause.** [The fix of W19](W19-running-program.md) counts a file that is open through a ring as being written. Only the library's `close` says otherwise, and the node notices an exit up to 200 ms later.

**Fix.** Before it calls a file busy for that reason, the node looks whether the program has exited (`node/rings/mod.rs`).

**Test.** The trial `run-exits-without-closing`, seen to fail.

**Cost.** None.
