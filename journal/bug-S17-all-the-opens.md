# S17: one user's open files gave everybody `ENFILE`

**How it showed.** A user held 16,384 files open for reading, and then root could open none.

**Cause.** The warden's list of open files had one bound for all.

**Fix.** The mount counts each user's files (`fuse/shares.rs`). Beyond the bound there is a reserve of half as many, of which a user may have a quarter of what is left. Root may always have a quarter of the bound.
Dividing the old bound instead would have taken away what a lone user was promised.

**Tests.** The trial `one-user-takes-all-opens`; `greedy_users_leave_room_for_others_and_always_for_root`.

**Cost.** The list can be 1.75 times as long. By [entry 97](97-work-with-a-bound.md)'s figure that takes the warden about a third of its time, and not a fifth. Somebody with dozens of user ids can still use up the reserve, for all but root.

An independent check read the fix, and found only what the cost admits.
