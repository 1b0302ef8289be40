# L70: stores to small mapped files used up a full volume's reserve

**How it showed.** An independent tester of the core found it. 20,000 files were truncated to 512 bytes, the volume was filled, and each file then got its bytes through a mapping. After a while `msync` gave `ENOSPC`, and so did `rm`.

**The cause.** A write-back may use the reserve, since its page either frees a sector or has one set aside. The page of a file that lives in its inode did neither, and made the tree larger for good.
It need not be a hole for that: zeros that were written take next to nothing in a compressed page.

**The fix** (`node/space/holes.rs`). Such a page gets a sector set aside at its fault, like a hole. It is written back into the inode while the leader says that there is room for adding, and otherwise to that sector.
Setting the sector aside would not be enough, for the next fault would find the same one free again.
If no sector is to be had, the page is given out on credit (`node/space/credit.rs`), so small files can be mapped on a full volume. When stores have spent that, the fault gives `SIGBUS`, and no store is accepted and then lost.

**The test.** `pages::stores_to_small_files_on_a_full_volume_leave_the_reserve_alone` in the simulation, which fails without the fix. In the tester's case `rm` now works.

**The first fix didn't count the pages that had no sector.** A program could fault thousands before it stored to any, and then use up the reserve all the same. That was found by reading, and `pages::so_do_stores_that_come_only_after_every_file_has_been_touched` shows it: a write-back got `ENOSPC`.
Now a node has at most 24 such pages, and the kernel must drop them before it gets more. So a mount's stores take at most 24 small files' worth of the reserve, 12 KiB by default, until there is room again.
The first test's stand-in for the kernel now drops pages when it is asked to. Its sizes and its assertions are unchanged.

**The cost.** On a full volume, a program that maps more than 16 small files through `O_RDWR` faults them in again and again. Once the tree has no room either, such a fault can wait two seconds and give `SIGBUS`, [even for a load](H64-load-from-a-small-file-when-full.md). A small file that is written back then takes a sector.
