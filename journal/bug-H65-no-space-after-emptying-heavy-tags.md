# H65: after a crash, a volume that had been emptied of heavily tagged files refused a write (open)

**How it shows.** An independent check of the promises found it on `aaa20bc`, in both runs of the profile `heavy` (seeds 154824 and 3). After the last crash all the files that filled the volume were deleted. A write of 1 MiB on the same node then waited 10.0 s, and got `ENOSPC`.
Seed 3 was clean on `5b10a8c`, and another seed on `8af227c`, so a later fix may have caused it.

**Cause.** Not traced, and no fix has been tried. Ten seconds is the wait of [H60](bug-H60-no-space-after-deleting.md) and [H61](bug-H61-write-waits-for-ever-for-space.md).
One guess is that the deleted files were still kept for the crashed nodes, as [L28's fix](bug-L28-unnamed-files-behind-a-fence.md) does for `absence_timeout`. Whether the space came back later wasn't seen.

**Test.** The trial `refill-after-heavy-tags` repeats that run, and is expected to fail.
