# F304: a repair ended the mount of a paused node

Found by an independent test of repairs.

**How it showed.** A node that was paused beside a repair of files that it had never used lost its unsynced work.

**Cause.** The leader had every node commit, and fenced any that was silent, in case it had changed a key in doubt.

**Fix.** The repair now takes those keys' locks (F401), which concerns only their holders. The order to commit fences nobody.

**Test.** The trial `repair-ends-a-paused-mount`.

**Cost.** None that was measured.
