# F116: `msync` gave `EIO` beside `MADV_REMOVE`

**Found by** a review of the code, whose trial failed in 5 runs of 12 on crowded cores.

**Cause,** from reading. `MADV_REMOVE` takes a page during a test for pins. A new fault locks it and waits for a drop, which waits for the test. So the test times out.
The node then takes back its references, leaving out such pages. But another page could go the same way in between. That wait timed out too, and the file counted as having lost a page unwatched.

**Fix.** While it waits, the node keeps looking for such pages, and begins again without them (`Pins::take_filled`).

**Test.** `remove-beside-a-punch-fails-a-sync`, which is a race that most runs miss.

**Cost.** None known. The test still takes 2 s to time out.
