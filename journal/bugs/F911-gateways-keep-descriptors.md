# F911: Ganesha kept closed files open, and Samba stayed in a dead mount

**Found by** an independent test of the exports.

**How it showed.** A program written by NFS gave `ETXTBSY`, and a deleted file held its quota. After the gateway had mounted again, an SMB client got `EACCES` for good.

**Cause.** Ganesha closes its cached descriptors only once it has used half of its limit. A Samba session keeps the share as its working directory.

**Fix.** Ganesha's configuration has it close idle descriptors every second. The unit of Samba's mount ends the share's sessions once it has mounted, and the trial runs that very line.

**Wrong guesses.** Ending every session let a client carry on under a lock that it had lost (`smb-client-hears-of-a-lost-lock`), so those with locks are spared. `smbcontrol close-share` leaves the connection up. The client of Linux 6.1 then gave `EAGAIN` for as long as we waited.

**Tests.** `nfs-gateway-keeps-closed-files`, `smb-refuses-after-a-remount`.

**Cost.** Ganesha opens files more often. A file can still be busy for about two seconds after a client has closed it.
