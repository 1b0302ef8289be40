# F903: an SMB client's `fsync` succeeded after its writes were lost

**Found by** an independent test of the exports.

**How it showed.** The gateway crashed and came back between two writes. The file's first half was zeros, and no call failed.

**Cause.** Linux's client opens the file again without a word, and doesn't write again what the server had answered.

**Fix.** The package's configuration has Samba sync each write.

**Test.** `smb-sync-succeeds-after-lost-writes`.

**Cost.** A commit for each write by SMB. It wasn't measured.

**An independent test of the fix** found that `sync always` covers only plain writes. Renames, truncations and server-side copies are still lost. Their three trials each passed once on a mount that commits every change, which Samba needs without the folded modes of `--nfs`.
