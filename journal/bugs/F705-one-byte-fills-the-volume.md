# F705: reading one byte filled the volume

**Found by** an independent test of disks and cold data.

**How it showed.** A released file that didn't fit was staged until the volume was full, and couldn't be released again.

**Cause.** Staging found out that there was no room only by running out.

**Fix.** It begins only if the file fits, beside all that the node is staging already.

**Test.** `open-of-a-released-file-fills-the-volume`.

**Cost.** A question to the leader for each file. Holes count as data.

**Left.** Room isn't set aside. If others fill the volume meanwhile, a part is staged, and can be released only once the rest fits.
