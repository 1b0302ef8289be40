# L670: damage in a middle level blocks the root, and a repair resets directories (open)

**Who found it.** A review of the tests' history. `e3e88ca2` made `repair-in-use` hold merging during its set-up, moved its two marks, and let it lose 700 files of 4,000 in place of 600.

**How it shows.** The trial as it was before failed in 5 runs of 5. In the one that we examined, `mkdir` in the root gave `EIO`. The plan restored no name, lost 400 files, and reset both the root and `d`.

**Cause,** by inference from [T600](T600-damage-in-a-middle-level.md). The trial flips a bit wherever a mark is, so it also hits a page of a middle level, and such a page covers the root's inode.
We didn't count the bad sectors in that page. One alone should be mended from parity.

**No repair can do better.** Only the lost page said which keys it had changed, and its runs are freed. Keeping a leaf's owner or mode could undo a `chmod` that had closed the directory. A second copy needs a new format, and would only make it rarer: a page of one sector has one already, as its parity, and the trial damages both.

**Tests.** `repair-in-use` allows only 600 losses again. `repair-of-a-middle-level` has the former set-up, and is expected to fail.
It failed in 2 runs of 4, since it depends on when merges land, and so is marked as a race. With merging held it passed 3 of 3. `repair-resets-what-a-middle-level-covers` puts one change into a middle level on purpose, and fails every time.
