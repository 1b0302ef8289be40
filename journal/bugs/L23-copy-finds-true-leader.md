# L23: mounts of a copy joined the original's leader

**How it showed.** A snapshot of a running volume was served elsewhere, and a mount started before the copy's server. It joined the original's cluster, came back to the copy with a number that another mount had, and lost syncs.

**Cause.** A copy has the volume's id, and its record of the lead names the original's leader. The hello carried nothing else. The copy's standbys, and an operator's orders, found that leader too.

**Fix.** Every hello carries the boot id of the first disk's store, which is drawn each time a store starts. The leader compares it with its own, asks the disk once more if they differ, and then turns the peer away. The peer waits for a leader, as if there were none.
A copy of a Ceph image names no leader, since accepting it clears the lead.

**Test.** The trial `copy-finds-true-leader`, and `a_leader_has_nothing_to_do_with_those_who_use_a_copy_of_its_disk` in `hostile/strangers.rs`, for each kind of hello.

**Cost.** Protocol 10. A hello that crosses a restart of the first store is sent again.

An independent check read the fix, and found nothing. It ran nothing for it.
