# H35: a busy mount that can't see its callers takes ten seconds to stop for each open file (open)

**How it shows.** Programs outside the mount's PID namespace have files open whose mode, owner or times they have just set. The node is told to stop. With a dozen or so it took over two minutes. Nothing is lost.

**Cause.** Before it makes an open file endless, the node waits to see [the mark of its last setter](107-an-answer-that-comes-late.md#knowing-that-an-unseen-caller-has-run). By then it has detached the mount, and can borrow no way in from programs that it can't see.
So it gives each file's caller the whole ten seconds, one file after another (`forget_sizes` in `fuse/revoker.rs`).

**Fix.** None was tried. A lead: look at the marks before detaching, or let the files share one wait.

**Test.** The trial `stop-a-busy-unseen-mount`, which is expected to fail.
