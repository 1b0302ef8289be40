# Commits in the order of the calls

**The problem.** A search reads commits, and two nodes' changes along one path were committed in any order ([F201](../bugs/F201-a-search-saw-moves-out-of-order.md), [F202](../bugs/F202-a-search-showed-what-chmod-had-closed.md)).

## Options

Only the last was built, so the others have no numbers.

| | Verdict |
|---|---|
| Have all nodes commit before each search | Searches run all day, and would wait for every silent node |
| Commit every rename and deletion before it returns | `rm -r`, and ingest that renames each file, would take a commit for each file |
| Have a rename or deletion lock all its ancestors until its commit | Exact, but it adds requests to common calls, and nodes of 0.2.0 wouldn't take part |
| **Put the cost on changes to directories, which are rare** | Chosen |

## The rules

1. Before a directory gets another place, or is opened or closed to anybody, other nodes commit what they have changed beneath it. A node answers at once if its cache shows that it has changed no committed inode there.
   The caller keeps its locks meanwhile, so nobody can answer, change something, and then see the directory in its old place.
2. Such a call returns only once it is committed. So does any call that may hide a committed file.

Both are worked out from a transaction's bytes. An inode that was never committed is spared, which keeps `tar` and `cp -a` quick. So is a `chown` of what everybody may read.
The question is the notice that `du` uses, so nodes and leaders of 0.2.0 answer it. Their own calls keep neither rule.

**A silent node** can't answer, and may come back with a rename from before the move. Going ahead would be wrong, and fencing it would cost work that has nothing to do with the move.
So after its lease the caller lists the subtree, and takes a shared lock on each committed name. The node then loses its work just if it had removed one of those.

## Wrong guesses

An independent test broke the first version in three ways, each now a trial:

- A node committed whenever its cache couldn't place a change. One that was cut off from a store then stopped every move in the cluster. If its commit is slow, it now asks the leader where those directories are (`one-nodes-cut-from-a-store-stops-all-moves`).
- A file that was moved *into* the directory didn't count as beneath it (`search-shows-a-file-moved-beneath-what-chmod-closed`).
- A new file was spared even if it had taken a committed file's name (`search-shows-a-replaced-file-that-chmod-closed`).

## What is left

- A silent node's unsynced change of tags beneath the directory is committed after the move. Taking the inodes' locks would catch those, but would also end a node that had only written there.
- A node that can't commit holds up every move, if it has changed a file whose other names it hasn't cached.
- Listing a vast subtree takes longer than a lease. It ends early when the node is back or closed. Asking the lock servers what the silent node holds would bound it.

## The cost

Three alternating runs of each, with three nodes on four cores of a crowded machine. 0.2.0 was a release build, and this a development build.

| | 0.2.0 | With the rules |
|---|---|---|
| The main job through the library, in files a second over 6 s | 29,400 to 42,300 | 34,100 to 49,400 |
| Moving a committed file | 0.15 to 0.81 ms | 0.17 to 0.71 ms |
| Renaming a committed directory | 0.20 to 0.95 ms | 8.5 to 15 ms |
| `chmod 600` of a committed file | 0.04 to 0.16 ms | 8.0 to 13 ms |
| `chmod 700` of a committed directory | 0.05 to 0.25 ms | 9.1 to 12 ms |

The main job moves no directory and closes nothing. Whatever the rules cost it is lost in that noise.
