# H5: a backlog ended a mount that had many dirty pages

**How it showed.** With writers stopped by the backlog, 1,500 write-backs of one file were waiting. Another node then read a second file, which had one store. The mount ended.

**Cause.** Only the write-backs of a recalled file passed the backlog. The kernel sends so many at a time and queues the rest, so the one that could pass never reached us. After four leases of that the node gave up.

**Fix.** While anything waits for dirty pages to go, every write-back passes the backlog. At other times they are held back like any change, so stores can't grow the backlog without bound. And a node that has its lease no longer gives up ([S13](S13-idle-reader.md)).

**Test.** The trial `stores-in-a-backlog`. The kernel's queue has since been made longer, which hides the bug from that trial. So the simulation has `pages::another_files_write_back_passes_the_backlog_while_a_recall_waits`.

**Cost.** The backlog can pass its hard limit by a mount's dirty pages for each recall.
