# F132: `mkdir` gives `ESTALE` beside a node that moves the directory

This is open, and no fix has been tried.

**Found by** an independent record of clients' requests.

**How it shows.** While one other node moved a directory between two parents, about one `mkdir` of it in 2,500 gave `ESTALE` for `EEXIST`. It takes two threads that call `mkdir`.

**Cause, from reading.** To move a name, the kernel only tries the old parent's lock, which the other `mkdir` holds. The mount puts the directory in place before the call's second try, but it can move again in between.

**Test.** `mkdir-beside-one-mover-is-stale` is expected to fail, and is a race.
