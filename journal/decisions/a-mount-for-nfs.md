# A mount of its own for NFS

Linux's NFS client, with Debian's Ganesha 4.3, lost synced renames, got past ACLs, and took a failed listing for a complete one. Ganesha has no setting for any of the three.

| Option | Verdict |
|---|---|
| Recognise Ganesha's requests on an ordinary mount | One more way of watching callers, and wrong for a renamed program |
| A later Ganesha | By its source, release 16 passes over a name that has gone. Debian 12 has only 4.3. Not run |
| Build Ganesha with `ENABLE_VFS_POSIX_ACL` | We would have to ship that build. Not tried |
| The kernel's server | It judges ACLs, but syncs a change of names only through a hook or a write of the inode, neither of which commits on FUSE. The test machines have none. Not run |
| **`shoal mount --nfs`** | Chosen. It knows who its user is without looking |

An option is safe only if it can't be forgotten. A check in the unit would miss a Ganesha that is started by hand. So the configuration has an `%include` of an unlisted link that only such a mount has.

For a listed name that has gone, the mount could give `EBUSY`, which has the client send the request again. In a directory that never rests, that might never end. So it is kept for the rare cases in which a stand-in would be seen: links, special files, and threads that the mount can't tell apart.

For ACLs, refusing all but the owner would be simpler than working out a mode. But every file beneath a default ACL has one, and most only grant.
