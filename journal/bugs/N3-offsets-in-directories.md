# N3: a listing that a new descriptor resumed skipped names

**How it showed.** An NFS server opens a directory anew for each `READDIR`, and seeks to the client's last offset. Offsets were counts, kept by each descriptor, so a new one counted that many names from the start.
Any deletion or creation before that place, as by `rm -r`, skipped or repeated names with no error. So did another node, or a restart. Each read also cost a pass from the start.

## The options

Names are stored in order of name, and an offset has 63 bits.

| | Verdict |
|---|---|
| A second index, by hash or by a serial number | Always exact. But every create writes a third item, at a scattered key, and the locks on ranges of names are lost. It changes the format |
| List in order of hash, sorting in the mount | Each new descriptor must read the whole directory, or trust another's old copy. Listings lose their order, and reading ahead of `ls -l` with it |
| The first bytes of the name | Names share long prefixes |
| Refuse any offset that this descriptor didn't give | Right, and no NFS export could list a directory |
| A hash of the name *just given* | Our first plan. That is the very name which `rm -r` has deleted, so only a mount that remembers it could go on. And `seekdir` would give a new name in place of the one that was there |
| **A hash of the name that comes *next*** | Chosen |

A mount remembers the names behind its latest offsets, in 48 MiB for all users. For any other offset it looks through the directory, starting where it last found one. If the name has gone too, the read fails with `EINVAL`.
The hash is SipHash, since with a faster one a user could make a name that stands in for another's. Two names share an offset once in 2⁶³ pairs.

The rounds, milestones and checksums by which a descriptor recovered its own old counts are deleted.

## Measured

NFS-Ganesha 4.3 on a mount, and a small NFSv4 client that deletes each reply's names before it asks for more. Ganesha was killed and started again on the way. Of 12,000 names, the old build gave and deleted 6,084 with no error, and the new one all.

## What it costs

A hash and an entry in a table for each name that is listed. Offsets always need 64 bits, so a 32-bit program that was built without large-file support gets `EOVERFLOW` from `readdir`.
A descriptor that has reached the end gives no later names until it is rewound. One user's listings can crowd another's older offsets out, which matters only if the name is then deleted.

## Tests

The trial `listing-resumed-by-a-new-open`, and the first two tests of `posix::directories`. `a_seek_far_back_in_a_directory_is_exact` used to demand `EINVAL` near a deleted name, and now demands the right name.
