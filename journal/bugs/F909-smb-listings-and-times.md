# F909: by SMB, listings were short and an open file's time was old (partly open)

**Found by** an independent test of the exports. Each script was also run on ext4, exported with the same configuration.

| How it showed | Cause | On ext4 | Outcome |
|---|---|---|---|
| A listing skipped a name that was being replaced | Samba opens each name with `O_PATH`, and leaves it out if `fstat` fails. Shoal gave `ESTALE` for the replaced file | Passes | Fixed. On a mount for SMB, a thread that is listing gets the attributes that it has just found |
| A listing was cut short by a dead mount | Samba takes a failed `readdir` for the end, and skips each name that it can't `stat` | Fails, with the disk taken away in place of the node | Open. No setting reaches that code |
| An open file's time was old | Samba keeps the time from the first open, and gives it to every later opener | Fails | Open, but listings are now right, by `smbd search ask sharemode = no` |

**A wrong guess.** With `smbd getinfo ask sharemode = no`, Samba 4.17 dated the file 1970.

**Tests.** `smb-listing-skips-a-replaced-name`. `smb-listing-cut-short-by-a-dead-mount` and `smb-gives-an-old-mtime` are expected to fail.
