# F619: claims that were given at once split a copy

**How it showed.** It was found by an independent test of the operator's tools. One `claim copy` said that the copy was open. The others were refused, but had given the added disk another copy's id.

**Cause.** Nothing kept a second claim out between the judging of the first and its last step.

**Fix.** Claims take turns at the first disk's store, before they look at anything. On Ceph, the claim that removes an image's declaration gets that image, and the disks are claimed in order.

**Test.** The trial `two-claims-split-a-copy`. Nothing tests the race on Ceph.

**Cost.** A claim that is paused holds off the others.
