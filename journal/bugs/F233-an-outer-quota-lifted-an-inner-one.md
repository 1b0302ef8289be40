# F233: files entered a full tree while a directory around it was relabelled

**Found by** an independent test of [F825's fix](F825-outer-quota-took-a-linked-file.md), which brought it in for `quota set` and `quota rm`. A review found that a directory's move had always done the same.

**How it showed.** A tree had used up its quota of 4 MiB. While a quota was set around it, another node moved files of 4 MiB each into it.

**Cause.** A tree that is being relabelled counts as *filling*. It let every move or link pass, since it might hold that file already without counting it yet. F825's fix made inner trees count as filling too.

**Fix.** A filling tree lets a file pass only if one of its names was beneath the tree already, which is read from the directories (`node/quotas/labels.rs`). In an exchange that must hold for both files. Setting or removing a quota no longer goes through inner trees.
At first a file with over 33 names, or over 256 levels deep, was taken to have been there: see below.

**A wrong guess.** The first fix let every file with several names pass, and an exchange if either file had been there. A review found both.

**Tests.** The trials `outer-quota-lifts-an-inner-one` and `moved-tree-takes-files-beyond-its-quota`. The simulation forces the race in `nothing_enters_a_full_tree_while_it_or_one_around_it_is_relabelled`, and `files_move_within_a_full_tree_that_is_still_being_counted` guards against false refusals.

**Cost.** Shared locks on the directories above a file that enters a full tree during a relabelling.

## Many names, and deep files

A search that gave up let the file pass. It now passes only if it is *seen* to have been in the tree (`deep-or-much-linked-file-enters-a-full-tree`).

| Option, of which only the last was built | Verdict |
|---|---|
| Search with no bound | Each miss runs the transaction again, so the work grows as the square of the directories, under the node's lock. Any user can make 100,000 levels |
| Wait until the tree is counted | Exact, but the `rename` holds the kernel's locks for as long as that takes, which can be hours |
| **Read up to 4,096 names and directories, and refuse beyond that** | Chosen. Directories that several names share are climbed once |

**Cost.** A file beyond that bound which is in the tree already gets `EDQUOT` for a move or link there, if the tree is both full and still being counted, and the file's own label is out of date. Names are now read only while some tree is filling, so other moves between trees do less than before.
