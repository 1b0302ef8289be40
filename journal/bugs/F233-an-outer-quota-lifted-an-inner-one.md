# F233: files entered a full tree while a directory around it was relabelled

**Found by** an independent test of [F825's fix](F825-outer-quota-took-a-linked-file.md), which brought it in for `quota set` and `quota rm`. A review found that a directory's move had always done the same.

**How it showed.** A tree had used up its quota of 4 MiB. While a quota was set around it, another node moved files of 4 MiB each into it.

**Cause.** A tree that is being relabelled counts as *filling*. It let every move or link pass, since it might hold that file already without counting it yet. F825's fix made inner trees count as filling too.

**Fix.** A filling tree lets a file pass only if one of its names was beneath the tree already, which is read from the directories (`node/quotas/labels.rs`). In an exchange that must hold for both files. Setting or removing a quota no longer goes through inner trees.
The search is bounded: a file with over 33 names, or over 256 levels deep, is taken to have been there.

**A wrong guess.** The first fix let every file with several names pass, and an exchange if either file had been there. A review found both.

**Tests.** The trials `outer-quota-lifts-an-inner-one` and `moved-tree-takes-files-beyond-its-quota`. The simulation forces the race in `nothing_enters_a_full_tree_while_it_or_one_around_it_is_relabelled`, and `files_move_within_a_full_tree_that_is_still_being_counted` guards against false refusals.

**Cost.** Shared locks on the directories above a file that enters a full tree during a relabelling.
