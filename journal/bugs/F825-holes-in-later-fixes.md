# F825 and others: holes in the fixes of quotas, locks, import and mounts (open)

An independent attempt to break those fixes found these. The causes are from reading, and no fix has been tried.

| | Trial | Cause |
|---|---|---|
