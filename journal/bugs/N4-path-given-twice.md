# N4: a search gave one path twice

**How it showed.** A search gave `report`; `report.new` was renamed over it; a later batch, of a later view, gave `report` again. Renaming a directory into another's place does that to thousands at once.

## The options

| | Verdict |
|---|---|
| Read all batches in one view | A view lasts seconds, since searches pin no blocks, and a reader may take hours |
| Collect the whole answer first | Nothing streams, and it still takes several views |
| Leave out a path that has been given | It hides files. If two files change places, the second has the first's path, and the first's new path is never given |
| Fail whenever a path comes again | Right, but one editor's save would end a search of hours |
| **Let the path stand for the later file, and look the earlier one up again** | Chosen (`node/search/once.rs`) |

If the earlier file still matches it is given by its new path, which may displace a third. So paths and files always match one to one, and each path is one that its file had during the search.

That can't serve a caller that takes inode and path as a pair: the first pair has gone out, and the second file may have no other path. `--json` then exits with 75, and `Node::search` fails with `Overtaken`.

## Where the paths are remembered

In the program that asks. Python's retries outlast a conversation with the mount, and a mount mustn't hold memory in proportion to a user's answer.
A path is known by 128 bits, since at 64 an answer of three billion would have a false match once in four. The first 900,000 are in memory, and the rest in a hash table in a temporary file.
A mapped file would be faster, but counts as resident. Sorted runs behind a Bloom filter fail once the fixed filter is full.

## What it costs

Up to 40 MiB in the caller. Beyond 900,000 paths, two system calls and 50 to 150 bytes of temporary file for each. A displaced file comes out of the order of inode numbers, and a chain of them takes a short search for each link.

## Tests

The trial `path-given-twice`; `directories::a_search_gives_each_path_once_and_each_file_a_path_whatever_is_renamed`; one in `python/tests/test_files.py`; and those in `once.rs` and `given.rs`.
The simulation judges files by inode, so it reads a bare pass, as a mount does.
