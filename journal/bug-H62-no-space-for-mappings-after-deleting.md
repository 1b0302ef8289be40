# H62: just after a volume was emptied, a store got `SIGBUS` and `fallocate` gets `ENOSPC` (partly open)

**How it showed.** An independent tester of [H60's fix](bug-H60-no-space-after-deleting.md) filled 128 MiB with attributes, deleted them, synced, and took 64 MiB at once. `write` worked, but a mapping and `fallocate` didn't.

**Cause.** Only a call that adds had the leader hurry, and waited for it. Space for a mapping's holes is set aside by a read. `fallocate` asks for no space, and only compares with what is free.

**Fix.** A read that needs space waits as a write does (`node/space/mod.rs`).

**Still open, and not tried:** `fallocate`. It needs a way to ask the leader to hurry, without taking the space.

**Tests.** The trial `mapping-after-emptying` fails without the fix. `fallocate-after-emptying` is expected to fail.

**Cost.** Just after deletions, `SIGBUS` on a full volume can come up to twenty seconds later.
