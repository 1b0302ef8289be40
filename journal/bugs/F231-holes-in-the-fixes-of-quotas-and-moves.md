# F231 to F233: holes in the fixes of quotas and moves (open)

An independent test of those fixes found these. None is in 0.2.0.

| | Trial | Cause |
|---|---|---|
| F231 | `cut-from-a-store-stops-a-move-above` | A node that can't commit neither answers a mover nor stops renewing its lease. Only an overdue recall makes it stop |
| F232 | `an-open-log-keeps-a-quota-lifted` | [F805's figure](F805-overwriting-at-a-quota.md#on-two-nodes) never falls while any truncated file is open |
| F233 | `outer-quota-lifts-an-inner-one` | [F825's fix](F825-outer-quota-took-a-linked-file.md) makes inner trees count as filling, and such a tree lets any move or link pass. By reading, a directory's move does the same |

[A patch](../patches/F231.patch) mends all three. It also makes the simulation's model compare a change with the last version that wasn't lost. It compiles, and hasn't been through the simulation.
