# F106: `lseek` gave a size above 2⁶²

**Found by** an independent record of clients' requests.

**How it showed.** A mount got `SIGTERM` and stood still for about a lease. A seek to the end of a file of 9,000 bytes gave the size by which the warden marks files.

**Cause.** A warden that is dismissed makes open files endless as it ends. From its dismissal on, the node counted as having had no warden, and so trusted the kernel's sizes.

**Fix.** `Warden::lapses` says from then on that files may be endless. Appends and locks from the end go by the same answer.

**Test.** The trial `seek-gives-an-endless-size`.

**Cost.** None known.
