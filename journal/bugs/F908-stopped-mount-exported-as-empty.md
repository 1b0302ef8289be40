# F908: a stopped mount was exported as empty

**Found by** an independent test of the exports.

**How it showed.** While the gateway's mount was stopped, NFS and SMB clients listed an empty volume.

**Cause.** Both servers export the bare directory, and no unit ordered them after the mount.

**Fix.** Ganesha's configuration includes a file that only its mount has, and its unit is bound to that mount's. Samba's refuses a connection unless the path is on a Shoal mount.

**Test.** `exports-show-an-empty-volume`.
