# A small directory is listed, and a user's count is still slow

**The problem.** The index knows neither where a file is nor who may read it. So a search or a count from a directory, or by a user, read the inode of every match in the volume.

## What was built

The directory's entries are listed, in one view, and those inodes are the candidates. The usual code then judges permissions, covers and the filter.
Nothing says how large a directory is, so the listing has a budget:

- **A search** starts with the index. After turning down 128 candidates it may list eight entries for each, and it tries again at four times as many. Both ways give hits in order of inode, so it can change over half way. A rare tag never pays for a listing.
- **A count** prints as it goes and can't change over. It lists first, up to an eighth of the volume's inode numbers.

No listing goes beyond about a million entries, or outlasts its view. A listing commits the node's own changes first.

These are single runs of `bench/searches`, with 3 million files, a `dev` build, and the whole cluster on two cores of a crowded machine. Differences of a third are noise.

| Milliseconds | Before | After |
|---|---|---|
| Keys, in a directory of one file | 28,609 | 8 |
| Keys, in one of the fill's lowest directories | 31,110 | 13 |
| A tag of 666,000 files, in a directory of one file | 1,301 | 11 |
| The same in a directory that holds nearly all | 1,361 | 1,202 |
| One key's values there, where the listing gives up | 13,595 | 12,886 |
| One key's values from the top, for root | 44 | 45 |
| **The same for a user** | **13,714** | **12,875** |

## What was not built

A user's count from the top is about 290 times root's, where the aim is five. It reads inodes in the index's order, so it reads each leaf again for each value.

| Option | By reasoning |
|---|---|
| One scan for a bitmap of the files that the caller surely sees | About 1 s here, so 20 times root's. The scan must follow the index's snapshot, or a tag that is set after a `chmod` would leak. It must list the visible files and not the hidden ones, or a hidden file that is deleted meanwhile would be counted |
| Summaries in the main tree's inner pages: least and greatest size, time and owner, and the mode bits that all inodes share | Could meet the aim, and would let scans by attribute skip leaves. `Builder::graft` would have to carry a summary with each pointer. It changes the format and every merge |
| Permissions in each posting | Every `chmod` and rename would rewrite postings, and directories would still have to be judged |
