# L53: after the fix of L51, a spawned worker's `Node` was closed before its exit handlers

**How it showed.** An independent tester of that fix found it. A `spawn` worker wrote its last batch in an `atexit` handler, which raised "the volume is closed". The worker exited with 0.
And a `fork` or `forkserver` worker still lost the writes of a `Node` that one of its threads made after its target had returned.

**Cause.** [The fix](L51-workers-exit.md) closes the node among the handlers of `multiprocessing`. A spawned worker runs those of `atexit` afterwards. A late thread comes when they have been run already.

**Fix.** A spawned worker closes its node as any program does. A node that is made too late starts its own thread, which closes it after all the others (`python/shoal/_node.py`).

**Tests.** `test_a_spawned_workers_exit_handler_still_has_its_node` and `test_a_worker_saves_a_node_that_a_thread_makes_after_its_target_has_returned`, both seen to fail.

**Cost.** None.

**That fix had a hole,** which a second independent tester found. It told a spawned worker by the start method, which a program may change. So the forked child of a spawned worker lost its writes if it chose `spawn` for its own children.
A worker now counts as forked if its main thread is still inside the call that forked it. The trial `forked-worker-that-chooses-spawn` fails without that.
