# F708: `stage FILE` needed the right to list its directory

**Found by** an independent test of rights.

**How it showed.** A user who could read a file in a directory of mode 711 couldn't stage it.

**Cause.** The request went through a descriptor of the directory.

**Fix.** Where that can't be opened, it goes by an `ioctl` on the file itself.

**Test.** `stage-needs-to-list-the-directory`, `stage-in-a-closed-directory`.
