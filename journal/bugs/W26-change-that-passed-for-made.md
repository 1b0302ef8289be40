# W26: `futimens` on a directory returned 0, and changed nothing

**How it showed.** In an independent check of [S1's fix](S01-chown-against-chmod.md), an unseen member of a directory's group set its times after another node's `chmod`. The call succeeded, and the times stayed.

**Cause.** The node refuses a change that is in doubt as stale. That is also its word for a file that is gone, and a directory or special file that is gone answers from what the mount remembers of it.

**Fix.** The mount looks whether the file is really gone (`fuse/mounted/attrs.rs`).

**Test.** `root_keeps_its_rights_over_what_another_node_has_given_away`, whose `chmod` of a directory was lost without this.

**Cost.** None.

An independent check ran the test and read the code, and found nothing.
