# F804: a tree's quota missed files with many links, and trees that moved

**Found by** an independent test of quotas.

| How it showed | Cause | Fix |
|---|---|---|
| A file with 40 names outside a tree grew without limit inside it | Only its first 33 names were read | Its present label stands for the unread names. If the label may have lost its last name, they are read until one is found in that tree |
| A file with a name in a moved tree stayed with the roomier quota | A directory with a quota of its own was moved without a pass through its files | After a move the pass goes through inner trees too, once the news has their new place |
| Such a directory moved into a full tree | It is labelled with its own tree, so the move seemed to add nothing | A change of the tree around it counts as a directory's arrival |

**Tests.** `quota-misses-a-file-with-many-links`, `quota-follows-a-file-with-many-links`, `quota-misses-a-link-after-a-move`, `tree-moves-into-a-full-tree`.

**Cost.** Moving a tree into another now reads all its inodes, in the background. Taking a file's last name out of a tree locks the directories of all its names.
