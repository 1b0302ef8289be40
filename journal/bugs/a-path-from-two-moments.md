# A search gave a path that the file never had

## How we knew

We were reading why a commit makes a node throw a server's answer away, and asked what the rule protects against when there is no commit. Then the simulation showed it:

1. A node that has any uncommitted change searches. The server takes its view, and the answer is held up.
2. Another node moves `first/shelf` to `second/shelf`.
3. The hit `cast` is moved into `shelf`, and the searching node writes to it.
4. The answer arrives. The node lays its inode of `cast` over the view, and gives `first/shelf/cast`.

## The cause

The node copied its changes once the answer was there, so that they were no *older* than the view. Nothing kept them from being *newer*.
An inode may be mixed with a view only if it was so at the moment of that view.

## The options

| Option | Verdict |
|---|---|
| Copy all uncommitted inodes before asking | Thousands for each search, under the node's mutex |
| Compare the inode's former value with the view's | It misses a move that the searching node makes itself |
| Drop the answer after any change at all | A busy node would drop them all |
| **Note which inodes change, and drop the answer if one of those would be laid over it** | Chosen. It is a queue of the last 4,096. Beyond that, all count as changed |

Directories above such a file came from the node's changes too, if it had touched them at all. They now come from the view, unless the node has made them since.
The slower way, which copies before it asks and starts again after any commit, is as it was.

`a_slow_answer_is_not_mixed_with_an_inode_that_has_changed_here_since` gives that path with the old rule switched back on.
Its first version passed on the old code. We take it that the rename recalled a lock, and the commit that followed hid the bug: it failed once the node's own file was elsewhere.
