# H254: with one name server down, no store could be reached by name

**How it showed.** An independent tester of the operator's tools found it. With the first of two name servers silent, no server could take over, and every mount waited. Other programs reached the store after five seconds.

**Cause.** An attempt to connect has four seconds, which included the lookup. Each attempt looked the name up anew.

**Fix.** A lookup outlasts the attempt that began it, and later attempts share it. An answer that took over 200 ms is used for 20 s (`env/names.rs`). A store's four seconds begin once its name is known.
We don't fall back on a former answer while a lookup is slow. That could lead to a disk that a move has left behind.

An independent attack found that `shoal status` still gave up too soon, and blamed a sound store. It now waits up to four times as long while lookups are slow.

**Tests.** The trials `name-server-down` and `status-with-a-name-server-down`, which fail without their fixes.

**Cost.** While lookups are slow, a name that moves is followed up to 20 s later. Names are looked up in turn, so a hand-over then took 9 s with one named disk, and 68 s with six.
