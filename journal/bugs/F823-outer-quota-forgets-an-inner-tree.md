# F823: an outer quota forgot the files of an inner tree that had ended

**Found by** an independent test of quotas.

**How it showed.** For some seconds after `quota rm` of an inner tree, or after its emptied top was deleted, one node went past the outer limit.

**Cause.** The files keep the inner tree's label until they are relabelled, and an unknown tree was taken to be directly under the root.

**Fix.** The leader keeps such a tree in the news, without limits and in its former place, while any named file has its label. A new leader places it by where the relabelling is going.

**Tests.** `outer-quota-forgets-a-removed-inner-one`, `outer-quota-forgets-a-deleted-inner-tree`.

**Cost.** A node of 0.2.0 lists such a tree until then.
