# H35: a busy mount that can't see its callers took ten seconds to stop for each open file

**How it showed.** Programs outside the mount's PID namespace had files open whose mode, owner or times they had just set. The node was told to stop. With a dozen or so it took over two minutes. Nothing was lost.

**Cause.** Before it makes an open file endless, the node waits to see [the mark of its last setter](../decisions/107-an-answer-that-comes-late.md#knowing-that-an-unseen-caller-has-run). That look passes through the mount's root, and a node that is leaving answers nothing.
So it gave each file's caller the whole ten seconds, one file after another. (The first guess, that the mount had been detached by then, was wrong.)

**Fix.** The node first refuses further such calls, and looks at the marks before it begins to leave (`fuse/setters.rs`). If that takes over two seconds, those that are left share one wait of ten.

**Test.** The trial `stop-a-busy-unseen-mount`, seen to fail.

**Cost.** None.
