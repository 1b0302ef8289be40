# L51: a Python `Node` lost its last writes when a worker of `multiprocessing` exited

**How it showed.** An independent tester of the clients found it. A pool's workers each made a `Node`, wrote files, and ended in the ordinary way. With `fork` and `forkserver`, up to all of the files were lost, and nothing said so.

**Cause.** The sync at exit was an `atexit` handler. Such workers end by `os._exit`, and run only the handlers of `multiprocessing`.

**Fix.** In a worker it is one of those too (`python/shoal/_node.py`). They can run before the worker's threads have ended, so it waits for those.

**Test.** `test_a_worker_saves_the_node_that_it_leaves_open`, seen to fail for both.

**Cost.** None. A worker that is terminated, as at the end of a pool's `with` block, is killed like any other process, and keeps only what it has synced.
