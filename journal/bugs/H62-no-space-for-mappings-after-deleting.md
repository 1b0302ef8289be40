# H62: just after a volume was emptied, a store got `SIGBUS` and `fallocate` got `ENOSPC`

**How it showed.** An independent tester of [H60's fix](H60-no-space-after-deleting.md) filled 128 MiB with attributes, deleted them, synced, and took 64 MiB at once. `write` worked, but a mapping and `fallocate` didn't.

**Cause.** Only a call that adds had the leader hurry, and waited for it. Space for a mapping's holes is set aside by a read. `fallocate` asks for no space, and only compares with what is free.

**Fix.** A read that needs space waits as a write does (`node/space/mod.rs`).

A `fallocate` that doesn't fit commits its node's changes, and asks the leader for so much free space (`Call::FreeSpace`). The leader hurries as it does for a write, and takes nothing. One that is larger than the volume is refused at once.

**Tests.** The trials `mapping-after-emptying` and `fallocate-after-emptying` fail without the fix. In the simulation: `deleting::so_does_an_allocation_and_one_that_can_never_fit_is_refused_at_once`.

**Cost.** Just after deletions, `SIGBUS` on a full volume, or `fallocate`'s `ENOSPC`, can come up to twenty seconds later. Protocol 12.
