# A line that outlives `exec`

An independent check found this wrong answer. Under `shoal run`, a thread on a *line* tells its node that it wants no attributes. If another thread calls `exec` just then, the line is never closed.
The new program takes the main thread's number, and the process hasn't exited. So all its `stat`s of a busy directory gave old times and link counts.

The library now marks its rings before any `exec`, and the node believes no line of a marked ring. Clearing the slots instead would race with a thread that takes one just before it is killed.
After an `exec` that fails, the process's calls in busy directories are only slower. An `exec` that bypasses the C library isn't seen. The trial is `run-exec-beside-a-line`.
