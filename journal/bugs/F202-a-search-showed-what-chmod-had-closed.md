# F202: a search showed what `chmod` had closed

**How we knew.** A review of the code found it. For a second after `chmod 700` had returned, other nodes' searches still gave the paths and tags beneath.

**The cause.** Searches see only commits.

**The fix.** A call that may hide a committed file returns only once it is committed ([rule 2](../decisions/commits-in-the-order-of-calls.md)). That goes for `chmod`, `chown` and ACLs, on files too, and for a move into a more closed directory.

**Tests.** The trial `search-shows-what-chmod-has-closed`; `sim/order.rs`.

**The cost.** A commit for each such call, so `chmod -R o-r` takes one for each file.

## Two more ways

An independent test found both.

- **`fchmod` under `shoal run`,** of a file whose lease had outlasted a commit. A ring's call can't wait, so the node now marks such a file in the ring, and the library sends any change of its owners or read bits through the mount (`search-shows-what-a-ring-has-closed`).
- **A move up into an ancestor that can't be listed.** We had assumed that whoever finds a file can list all its ancestors. But a search starts at any directory. Now each directory on the way from the old place to the new must be as open as the old place (`search-shows-a-file-moved-up-out-of-sight`).

**The cost.** A committed file's move waits for a commit more often: also when the directory that is above both places isn't cached.

**What is left.** An independent test of the fix found three cases, all in `node/search/order.rs`. `surely_includes` takes a spilled ACL for none, so a move beside an ACL of 60 entries isn't awaited; 30 entries hold. `compare` returns early when the count of links falls, so a rename over a file's only visible name isn't either. And a `chmod` takes from a silent node only the committed names beneath the directory.

At first a common ancestor that wasn't cached counted as closed. A program that renames by descriptors never looks at that directory, so each of its moves took a commit, and `long-backlog-checkpoint` once made too few. Such an ancestor is now passed over, which leaves a fourth case. Reading it in the transaction would close that.
