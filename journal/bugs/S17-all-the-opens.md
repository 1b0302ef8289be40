# S17: one user's open files gave everybody `ENFILE`

**How it showed.** A user held 16,384 files open for reading, and then root could open none.

**Cause.** The warden's list of open files had one bound for all.

**Fix.** The mount counts each user's files (`fuse/shares.rs`). Beyond the bound there is a reserve of half as many, of which a user may have a quarter of what is left. Root may always have a quarter of the bound.
Dividing the old bound instead would have taken away what a lone user was promised.

**Tests.** The trial `one-user-takes-all-opens`; `greedy_users_leave_room_for_others_and_always_for_root`.

**Cost.** The list can be 1.75 times as long. By [entry 97](../decisions/097-work-with-a-bound.md)'s figure that takes the warden about a third of its time, and not a fifth. Dozens of users together can still use up the reserve, for all but root.

An independent check read the fix, and found only what the cost admits.

**A user with many ids** had a budget for each, here and in S15 and S16. With forty it used up the reserve (`one-user-with-many-ids`, seen to fail). Now every budget is that of an *account* (`fuse/accounts.rs`):
open files, locked ranges, listings, tables of mounts, searches and rings. A process in a user namespace draws on the account of whoever made the outermost that root didn't.
That alone wouldn't do, since a set-user-ID program brings an id out of the namespace. So an id that `/etc/subuid` gives to a user is that user's anywhere. Ranges that only a directory service knows are caught by the first rule alone.

**Handles had no bound** if they couldn't read, or were a directory's (`handles-without-end`, seen to fail). Each account but root's may now have 262,144 of all kinds.

Those two cost a look at `/proc` and at `/etc/subuid` for each `open` and lock by a user other than root. All the users of a rootless container share one set of budgets, as do those of Docker's `userns-remap`.

An independent check opened and closed 288,000 handles of four kinds as one user, and none stayed on its account. It only read the rules for accounts.
