# F825 and others: holes in the fixes of quotas, locks, import and mounts (open)

An independent attempt to break those fixes found these. The causes are from reading, and no fix has been tried.

| | Trial | Cause |
|---|---|---|
| F805 | `overwriting-on-two-nodes-at-a-quota` | `node/quotas/overwrites.rs` notes the most that was used while another node's file is empty |
| F825 | `outer-quota-takes-a-file-from-an-inner` | `node/quotas/relabel.rs` waits for fresh news only when it enters inner trees. 0.2.0 has it too |
