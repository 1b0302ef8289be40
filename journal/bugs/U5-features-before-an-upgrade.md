# U5: features that turn themselves on before `shoal upgrade` (not shown)

A review of the code suspected that `flags`, `keys`, `snapshots` and `removals` would keep the earlier release from being put back.

We made a volume with 0.2.0, and on this build ran `chattr +i`, `keys issue` and `snapshot create`. Those three features did turn themselves on.
0.2.0 then opened the volume, read the file and the snapshot, and showed the flag. A removal and a repair weren't tried, but 0.2.0 knows their features too.

No release before 0.2.0 can be put back in any case. A new feature must not copy this habit.
