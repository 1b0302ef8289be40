# L42: a deleted file's space didn't return if one of its pages had read wrongly for a moment

**How it showed.** An independent tester of the cluster's core found it. A leaf of a large file's spans was damaged while the file was being freed, and then read right again. Most of its space stayed in use until that node was mounted anew.

**Cause.** The job that frees a file gave up at any error but a lack of space, and nothing started it again.

**Fix.** It tries again after damage, as does the sweep of a fenced node's files. The pause doubles, from one lease to 32.

**Test.** The trial `space-behind-passing-damage`.

**Cost.** A deleted file whose keys were given up is tried every 32 leases, for as long as its node runs.
