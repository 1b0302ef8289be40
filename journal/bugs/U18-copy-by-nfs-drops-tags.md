# U18: a copy by NFS or SMB drops or changes tags without a word (open for SMB)

**Found by** a review of the documents, and an independent test of the exports.

**By NFS,** `cp -a` exits with 0, and the copy has no tags. Ganesha 4.3 offers no extended attributes for a local file system, and `cp -a` is then silent. It has no setting for them, and the same script fails on ext4 that is exported in the same way.
By its source, release 6.5 lacks them too. We built release 7.0, and the trial passed with it and the package's configuration. No other trial was run to its end with that build, and Debian 12 has only 4.3.

**By SMB,** `T=4.5 t=1200 checked=` became `T=1200`. That protocol's attributes ignore case, and an empty value removes one. The same script gives the same tags on ext4. With `ea support = no`, `cp -a` would drop every tag.

**Not tried.** Whether Ganesha unlinks another node's file when a creating open fails late.

**Tests.** `copy-by-smb-changes-tags` is expected to fail.

**Since 0.4.0** the unit runs `packaging/check-ganesha`, which refuses a release before 7 unless the operator has set `SHOAL_NFS_WITHOUT_TAGS=yes`. It goes by the release, and refuses one that it can't read. Looking for `fgetxattr` among the module's symbols was tried, and tells nothing: Debian's 4.3 has those too. A trial copy would need an NFS client on the gateway.
`copy-by-nfs-drops-tags` now runs that check first, so with Ganesha 4.3 it passes by the refusal. `nfs-unit-refuses-an-old-ganesha` tests the check. SMB is as it was.
