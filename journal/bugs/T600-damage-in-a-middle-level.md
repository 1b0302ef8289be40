# T600: a test of giving up damaged more than it meant to

**How it showed.** `damage::giving_up_lists_exactly_the_files_that_are_left_with_no_path` failed on a slow machine, after more than a minute. It fails every time with a pause in its set-up.

**Cause.** The test's. It marks a directory, and flips a bit wherever the mark is on the disk, expecting that to be one leaf. If a merge lands in the set-up,
the directory's later changes wait in a middle level, so the mark is in two live pages. That of the middle level covered inodes 0 to 2,260, the root among them.

**Was the product wrong?** No. It named the page that it had met, and said of the files beneath it that they "can't be listed", with the reason: the second bad page. It claimed no list that it didn't have.

**Options.** `deferral=never` keeps the middle level empty, but the leaves' bounds would still depend on when merges land. Setting up again needs a way to tell, and wastes a cluster.
**Chosen:** merging is held during the set-up, as the file's other tests do, so that one merge takes it all. The files, the flip and every demand are as they were.

**Checked.** With a sync and a pause of six seconds after `fill second`, it now passes.
