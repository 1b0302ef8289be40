# F903: an SMB client's `fsync` succeeded after its writes were lost

**Found by** an independent test of the exports.

**How it showed.** The gateway crashed and came back between two writes. The file's first half was zeros, and no call failed.

**Cause.** Linux's client opens the file again without a word, and doesn't write again what the server had answered.

**A first fix** had Samba sync each write (`sync always`). An independent test of it found that this covers only plain writes. Renames, truncations and server-side copies were still lost.

**Fix.** Samba gets a mount of its own, `shoal mount --smb`, which commits each change before it answers. Unlike one for NFS it shows true modes, since Samba acts as the user. The package's configuration refuses a connection to any other mount, by a link that only this one has. `sync always` has gone.

**Tests.** `smb-sync-succeeds-after-lost-writes`, `smb-sync-succeeds-after-a-lost-copy`, `smb-sync-succeeds-after-a-lost-truncation`, `smb-rename-lost-after-a-sync`, `smb-needs-its-own-mount`.

**Cost.** A commit for each change by SMB, which wasn't measured, and one more node on the gateway.
