# L138: on Ceph a copy passed for another name of its original, and ruined it

**How it showed.** An independent tester of the operator's tools found it. The copy's server had the address of the original's, which had been killed. It wrote to the original's added image.

**Cause.** An image has no boots, so two names were compared only by the lead's term and address. A copy counts its terms anew.

**Fix.** They are compared by `Disk::history` too, which each image's record draws (`server/space/home.rs`).

**Test.** The trial `ceph-copy-takes-added-image`.

**Cost.** None.
