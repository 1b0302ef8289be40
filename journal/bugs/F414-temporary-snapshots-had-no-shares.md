# F414: temporary snapshots had no shares

**How we knew.** Independent tests of backups and of rights found it. One user's paused followers made root's `check` fail. With 1,023 snapshots, a follower neither printed nor ended.

**The cause.** All readers drew on one allowance, and a follower waited for ever for room in the list.

**The fix.** A user may hold 64, and the last 64 are root's. A follower that finds the list full for three seconds ends, and says so. Temporary snapshots are counted apart from the 1,024, so neither kind keeps the other from being made. The journal judges that, and 0.2.0 would refuse more, so it holds from `shoal upgrade` on.

**Tests.** The trials `one-user-takes-all-temporary-snapshots`, `changes-among-the-most-snapshots` and `follower-goes-silent-among-many-snapshots`.

**The cost.** One user's readers can hold 64, where they could hold 256.
