# H623: a node that is stopped with its warden holds up a failover (open)

**How it shows.** It came with the rule that a leader waits for any warden whose machine still answers. After a failover no lock is granted until that node runs again, or is evicted (`stopped-node-holds-up-a-failover`).

**The cause.** Only the former leader and the stopped node knew which locks it had. Any file may be mapped there.

**Options.** None has been built.

| Option | Verdict |
|---|---|
| Grant what other nodes have declared, and new inodes | It is safe, but every path needs the root, which the stopped node may hold. Nearly every call would still wait |
| Close the node, and hold up only files' contents | The leader doesn't know which inodes are files, and a kernel keeps directories' ACLs too. Every older file would still wait |
| Copy each grant to the standbys | A grant would have to wait for that, and a lone server has no standby |
| Journal each group of inodes before a kernel is given a page, an ACL or an open file's size from it | This would confine the wait. It takes a new record, so a feature that `shoal upgrade` turns on, and a write to the journal on a node's first use of each group |
