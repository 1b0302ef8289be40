# H60: a write just after a deletion got `ENOSPC`

**How it showed.** `releases::a_volume_that_format_7_left_stuck_is_emptied_and_filled_again` failed now and then. After `rm; sync`, 36 MiB didn't fit a volume that had room for 49 a few seconds later. A copy of the test failed in 1 run of 12.

**The causes.** In that run, 376 leaves of deleted files were waiting in a middle level, and 6 MB of their tags for a purge. Both are reclaimed once they have been at rest for seconds, and the leader counted neither as room that was coming. So it refused at once.
Two more lead to the same error. A large file is freed in steps after `unlink` has returned, and a write didn't wait for those. And, from reading, a commit that freed space could end just after the leader's refusal and before the node looked for uncommitted changes.

**The fix.** A call that adds, and lacks space, waits for what has been deleted.
- The leader works out how much deleted items and tags may still take (`server/journal/sizes.rs`). If that is over an eighth of the reserve, it reclaims them now, and the call waits up to ten seconds. Deletions don't wait for that, since they have the reserve.
- The node waits for the files that it is freeing itself, for ten seconds at most ([H61](H61-write-waits-for-ever-for-space.md)), and asks again if it had uncommitted changes when it first asked.

**Tests.** The test that showed it is unchanged. `deleting::a_write_that_lacks_space_waits_for_that_of_deleted_tags` and `deleting::a_call_that_lacks_space_waits_for_a_file_that_its_node_has_just_deleted` in the simulation both fail without the fix. No test shows the race with a commit.

**The cost.** Just after deletions, `ENOSPC` can come ten seconds later, and so it can after that of a file which another node has open. Protocol 11: a call for space has one more flag.
