# F705: reading one byte filled the volume

**Found by** an independent test of disks and cold data.

**How it showed.** A released file that didn't fit was staged until the volume was full, and couldn't be released again.

**Cause.** Staging found out that there was no room only by running out.

**Fix.** It begins only if the file fits, beside all that the node is staging already.

**Test.** `open-of-a-released-file-fills-the-volume`.

**Cost.** A question to the leader for each file. Holes count as data.

**A part that is staged all the same.** Others may fill the volume meanwhile. Reserving the room wouldn't be enough, since a crash or an outage of S3 also leaves a part.
So where the rest doesn't fit, `release` compares the staged chunks with the bucket's, from the last to the first, and frees those that are the same. That takes no room, and reads that part from S3 once more.
A file that has been written to still needs room for its rest. The test is `a_file_that_was_half_staged_when_the_volume_filled_is_released_unless_it_has_changed`, in the simulation.
