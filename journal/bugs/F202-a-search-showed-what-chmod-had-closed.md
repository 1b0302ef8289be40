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

## Four more

An independent test found three, and a change for speed opened the fourth.

| Case | Cause | Fix |
|---|---|---|
| A move beside an ACL of 60 entries | An ACL that had spilled from its inode was taken for none | It is read. Until then nobody is known to be let in |
| A rename over a file's only visible name | A falling count of links ended the comparison | A change is judged by the directories that a file has left and entered, whatever the call |
| A move past a closed parent that wasn't cached | That parent was passed over, or each move by descriptors would have taken a commit | The operation fetches it, as a guess. If that is slow, the move is committed |
| A `chmod` of a directory into which a silent node had moved a file | Only committed names were taken from that node | [Locks on places](../decisions/commits-in-the-order-of-calls.md#places) |

The parent isn't simply locked in the transaction, since that would cost a silent node which had made a file there its work.

**Tests.** `search-shows-what-a-rename-has-hidden` has the first three, and `search-shows-what-a-paused-node-moved-beneath-a-chmod` the last. The model has all but the first, since it knows no ACLs; `sim/order.rs` plays them.

**The cost.** Each move between two directories whose common parent is more closed than the first takes a commit.
