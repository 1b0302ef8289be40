# What a second `shoal copy` changes

A run keeps no state, since any would have to survive kills and be shared by parts. It compares the trees. That left these choices.

**Contents.** `rsync` trusts size and `mtime`, and misses a file that was rewritten and given its time back. Reading everything is too slow. So contents are compared if the source's `ctime`
isn't earlier than the copy's. A source whose `ctime` moves with no other change is read again by each run, since nothing is written to note that it was equal.

The random trees found a flaw: replacing one name of a linked copy gives the other a new `ctime`, which then seemed up to date. A run now remembers the earlier `ctime` of such a file.
It doesn't across a kill or between parts, where only `--verify` finds a change that left size and `mtime` alone. Nor is one found if the copy was tagged on the mount after it.

**Attributes that only the copy has.** Removing them, as `rsync -X` does, would wipe a manifest's tags in a last run without `--tags`, and all tags that users add while a move goes on for weeks.
Keeping them all would never carry a removal over. The same `ctime` decides: `user.` attributes stay until the original changes.

**Links.** A file with several names waits until all have been met, or the walk is over. Taking the first name met as the master would copy the file again whenever that is the new one.
A copy that has names beyond those is never changed in place, since they may be outside the destination.

**Replacing.** Linux can't link over a name, so the successor takes a temporary one for a moment. It is a hash of the true name, and the next run, which must replace that file too, removes it.

**Parts.** Dealing every name by hash makes every part list the whole source, and fight for every directory. Dealing directories by hash still lists it all. Dealing the top's subdirectories
fails for a tree with three. So directories are shared until the product of the numbers of subdirectories on the way is 64 for each part, and dealt whole from there. One huge subtree below that
stays with one part. Two parts may set one shared directory's attributes at once; a trial found that one then failed on an attribute that the other had just removed.

**Another user's files,** for a caller who isn't root. `cp -a` drops the owner in silence. Here exit 0 means complete, so the file is copied, narrowed and named.
