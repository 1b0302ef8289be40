# L70: stores to small mapped files used up a full volume's reserve

**How it showed.** An independent tester of the core found it. 20,000 files were truncated to 512 bytes, the volume was filled, and each file then got its bytes through a mapping. After a while `msync` gave `ENOSPC`, and so did `rm`.

**The cause.** A write-back may use the reserve, since its page either frees a sector or has one set aside. The page of a file that lives in its inode did neither, and made the tree larger for good.
It need not be a hole for that: zeros that were written take next to nothing in a compressed page.

**The fix** (`node/space/holes.rs`). Such a page gets a sector set aside at its fault, like a hole. It is written back into the inode while the leader says that there is room for adding, and otherwise to that sector.
Setting the sector aside would not be enough, for the next fault would find the same one free again.
If no sector is to be had, the page is still given out while there is room for adding, so small files can be mapped on a volume that data has filled. After that the fault gives `SIGBUS`, and no store is accepted and then lost.

**The test.** `pages::stores_to_small_files_on_a_full_volume_leave_the_reserve_alone` in the simulation, which fails without the fix. In the tester's case `rm` now works.

**What is left.** From reading: pages that were given out with no sector are not counted, so a program that faults thousands on a full volume before it stores to any can still take from the reserve. With the default settings that is under 1 MiB for a node: the kernel may hold pages of fewer than 1,800 files.

**The cost.** Once the tree has no room either, the fault of a small file that is open with `O_RDWR` waits two seconds and gives `SIGBUS`, even for a load, and even if the file has no hole. A small file that is written back then takes a sector.
