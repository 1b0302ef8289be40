# Fetching ahead of a walk through a tree

## The problem

`find` in a tree that another node had written took 38 times as long as on a local disk. It made two requests to the leader for each directory, one after the other: for its inode, and then for its names.
`du` and `ls -lR` don't, since a program that looks at files is given whole groups of inodes, and the directories come with those.

## The options

| Option | |
|---|---|
| Ask for the names along with the inode | It halves the waits, but every path through a directory would take names from whoever is filling it |
| Take groups of inodes for `find` too | It recalls files that nobody wants, and helps only where one writer made the tree in order |
| **Fetch the next 16 directories at once, and the first four in each** | `node/fs/descent.rs`. As many requests as before, but few are waited for |

A wrong guess takes locks from other nodes. So it guesses only after four directories in a row were just the ones that a depth-first walk would list next, and stops at the first that isn't. It leaves busy directories' names alone.

## A wrong guess

We first did that for every walk. `du` then made 1,110 requests instead of 141, and `rm -rf` 1,210 instead of 186: the directories that we took singly broke up the groups. Now a lookup of any file ends the guessing.

## The figures

630 directories, on a very busy machine, run alternately:

| | Seconds | Requests to the leader |
|---|---|---|
| `find`, before | 1.18, 2.23 | 1,260, 1,260 |
| After | 0.39, 0.21 | 1,290, 1,280 |
| `du`, before | 0.87, 1.04 | 258, 258 |
| After | 0.91, 0.93 | 258, 257 |

## What is left of the slow jobs

| Job | What it costs | |
|---|---|---|
| `ls -lR` | Three requests for a file, and one request to the leader for 30 to 80 files | A lookup, the ACL and the SELinux label. [102](102-no-readdirplus.md) says why the first two stay, and why missing names aren't cached |
| `chown -R` | Four requests for a file | `FUSE_HANDLE_KILLPRIV` would spare one. We would then clear set-user-ID bits in the kernel's place, for calls that don't say so. Not built |
| An append that is followed | Four messages in a row | No kernel may lack a size that has been shown ([106](106-no-size-is-shown-untold.md)). It stays hundreds of times slower than a local one |
