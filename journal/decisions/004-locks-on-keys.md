# Locks on keys, not on inodes

## The problem

One file in twenty goes into one of 100 directories that all 240 nodes write. With a lock on the directory,
each create is a hand-over, and each hand-over a commit: two flushes. ScoutFS keeps 0.07% of its rate there.

## The options

The starting design offered two. We built neither, and have measured only the third.

1. **Forward** the create to the holder. The sender's sync must then wait for another node's commit, and a
   holder that dies takes other nodes' unsynced work with it.
2. **Insert mode**, in which the server arbitrates single names. It is a second protocol, with its own
   recovery after a failover, and the server works for every file.
3. **Let locks cover ranges of keys.** Entries sort by name, so a node that writes `n17-0001`, `n17-0002`, …
   can hold `n17-` and never ask again. Where names have no pattern, the ranges shrink to single names, which
   *is* insert mode, with no new protocol. Commit order stays version order, and recovery is unchanged.

## The choice

The third. The directory's own inode is still shared by all its writers; [05](005-busy-directories.md) has that.

With 240 mounts for 12 s, one run each on a machine that other work was also using (`91ee71c`):

| Where the files go | Files a second | Grants for 100 files |
|---|---|---|
| The main job | 72,000 | 10.7 |
| All into one directory, serial names | 58,000 | 5.6 |
| All into one directory, random names | 9,000 to 18,000; once 1,000 | 104 |

## What failed on the way

**"Start wide and split on conflict" is quadratic in a crowd.** At first every lookup got all of a directory's
free names, and a recall left each holder the side that it was using (`0c03e92`). When hundreds of nodes look
up and then make a name in one directory, each new name recalls half of the rest. With 8 writers a node we
counted six recalls for each grant, and no file finished in the first two seconds. Now a busy directory's names
are asked for one at a time, until two in a row share a stem, and then by that stem (`fe9614d`).

**Keeping locks is not free.** We kept every lock for 30 s, so nearly every retag of another node's file
recalled something. A release among others costs far less than a recall, so a lock now goes after 1.5 s unless
it has been missed before. That, and giving a lone reader the write lock, took recalls from 7.0 to 5.0 for 100
files (`18e9345`). We had expected them to vanish. Short runs mostly retag files that are seconds old.

## What it costs

Random names in a shared directory pay a round trip and usually a read for each file. Names that differ first
in a counter and only later by node (`0001-n17`) behave like random ones. [34](034-one-directory-for-all.md) takes that up, and measures all three options.
