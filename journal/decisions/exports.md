# Exports by Ganesha and Samba

**The problem.** Both servers assume that they make every change themselves. Nothing said how to configure them for a volume that other nodes write, and nothing tested it.

The trials take their configurations from the manual's pages. The test kernel has no NFS or SMB client, so they use libnfs and libsmbclient. Those cache nothing, which makes every stale answer the server's.

| Tried | Result |
|---|---|
| Ganesha 4.3 with its default cache of attributes | Gave a size of 5 for a file of 30,000 bytes, at the first try |
| `Attr_Expiration_Time = 0` alone | Passed. `Dir_Chunk = 0` stays too, so that no listing depends on a directory's time having changed |
| Samba 4.17 with oplocks and leases left on | Passed, but only because this client caches nothing. They are off by reasoning: a kernel's lease sees only its own node |
| Listing by NFS beside deletions | `NFS4ERR_NOENT` for the whole `READDIR`, several times in a run. No listing that succeeded skipped or repeated a name |
| Opening a name that is being replaced | Sometimes `ESTALE` by NFS, and `EACCES` by SMB. Never old or mixed data |

Those errors look like races between two of a server's own calls, which we can't close. The trials allow them beside the writer, and demand success with the writer held.

Ganesha's handles hold the mount's device number (7:9 in one that we decoded), so they can't be relied on after a remount, or on another gateway. FUSE gives `statfs` no id to use instead.

Two failures were libnfs 4's: it can't encode a large NFSv4 write, and a `CLOSE` after a refused lock gets `NFS4ERR_BAD_SEQID`.
