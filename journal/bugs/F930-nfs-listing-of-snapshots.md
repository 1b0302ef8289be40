# F930: by NFS, `.snapshots` was listed as empty

Found by an independent test of the gateways.

**How it showed.** While another node deleted snapshots, 38 of 189 listings gave none of 30 lasting ones, with exit 0.

**Cause.** Ganesha ends a listing at a name that it can't look up, as in F905. That fix was in the live volume's requests, and those of `.snapshots` never get there.

**Fix.** They now use the same ghosts (`fuse/mounted/nfs.rs`).

**Test.** `nfs-listing-of-snapshots-ends-early`.

**Cost.** None.
