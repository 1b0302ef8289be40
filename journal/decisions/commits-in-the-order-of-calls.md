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

## Places

Names don't give away a link, a move *into* the subtree, or a change to another name of a file that lies there. At first some of those calls waited for their commit. Each test found another that had to, and `cp -al` became [four times slower](../bugs/F221-each-link-takes-a-commit.md).
Only the last of these options was built.

| | Verdict |
|---|---|
| Commit every change of the directories that hold a file | A commit for each file of `cp -al` or `mv *` |
| The mover locks the inodes and directories beneath | It would end a silent node that had only written there |
| The changer locks all ancestors of all the file's names | Many requests for a file with many links, and it would end silent nodes that hold those ancestors |
| The mover waits for a silent node that has any such change | One node that is cut off would stop every directory's move for a minute |
| **A key for each inode's place, which no item has** | Chosen |

A node shares all those keys by one lock. The keys of a file that it moves or links, and of the directory that it enters, count as changed until the commit. A mover that meets silence takes the key of each inode in its listing.
The existing rule for forfeits does the rest: the node loses its work just if it had changed one. No message or stored item is new, and a leader of 0.2.0 grants such locks.

A node that lacks the lock commits before it returns. It asks for the lock only after eight such calls in a row, each within a second of the last. So somebody's odd `mv` or `ln` never puts their node's work at risk.

**The cost.** Those eight calls take a commit each. A node that falls silent amid a longer series loses its unsynced work if a directory above one of those files is moved or closed, as it did for renames before.
Any directory's move then begins its forfeit, so a failover before its return closes it.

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
