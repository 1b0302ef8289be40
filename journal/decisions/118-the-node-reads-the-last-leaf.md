# The node reads the last leaf

## The problem

The leader reads a path's items for the node that asks. We counted its reads from the stores, in the main job by library ([117](117-fewer-packets-for-a-change.md) has the runs). For one change:

| What was wanted | Reads | KB |
|---|---|---|
| Names | 0.22 | 1.8 |
| Directories' inodes | 0.22 | 1.5 |
| The file's inode | 0.68 | 6.0 |

Many paths lead through a directory, so caching it pays. A file's leaf is seldom wanted again before a merge replaces it, and on a large volume hardly ever.

## The choices

| | Verdict |
|---|---|
| Read only the leaf's front | It has outlines, and a change needs the whole inode |
| Send nothing, and let the node read as it does under any lock | It would also read the shard's middle level, from the root and with a cold cache: two more round trips |
| **Look in the middle level, and then name the leaf** | Chosen |

If no run touches the file, the middle level has nothing for it, and its leaf isn't cached, then the answer names that leaf (`Walked::unread`). The node reads it before its caller goes on. The hops are as many as before,
and two of them no longer pass through the leader.

It is the leader's own read, finished elsewhere. The view is still taken after the grant, and a recall in between still voids the reading. If a merge has freed the leaf, its checksum fails, and the node reads in the usual way.

## The counts

The leader's segments to and from the stores fell from 3.45 to 2.27 for a change, and the bytes that it received from 11.1 to 6.2 KB. The stores serve a few more reads, since the leader's cache used to have a third of these leaves.

## Planted bugs

`a_node_reads_a_cold_files_leaf_itself_unless_something_newer_lies_over_it` fails with each:

- The leaf is named though a run touches the file.
- It is named though the middle level has the file.
- It is chosen before the lock is granted.
