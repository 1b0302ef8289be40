# L22: starting a copy of a volume ruined the original

**How it showed.** Both disks of a volume were copied, to rehearse a repair. The copy's server followed its signpost to the *original's* added disk, took the lead there and wrote. The original no longer opened.

**Cause.** A signpost is an address, and is copied with the disk. Nothing on the disks can tell a copy from a restart, since both have every byte.

**Fix.** The first disk records its *home*: its store's address when the signposts were written. A leader that reaches it elsewhere follows no signpost. It stops with one line unless every added disk is named, and otherwise points the signposts at those and records the new home. So nodes still need no list.
Another name for the same store isn't a move: the leader dials the recorded address, and compares the store's boot and lead. A loopback address is recorded with the leader's own host.

**Test.** The trial `copy-takes-added-disk`. `e2e/old_disks.rs` has the copy that names its disks, and the other name.

**Cost.** After the first store moves, the added disks must be named once. Two more sectors are in use (format 8). A volume of format 7 has no home yet, and [counts as moved](L41-copy-of-format-7.md).
A copy whose first store has the very address of the original's, on a network that also reaches the original's added disk, can't be told from it.

An independent check moved the first store and dropped all packets to its old address: the leader took over in 4 s. It found that `shoal up` could no longer start a volume that had moved, [which is mended](L32-up-at-a-new-address.md).
