# H26: `pool_extents` of 0 to 4 stalled the cluster

**How it showed.** In 8 of 1,500 simulated seeds with those values, nothing more could be written.

**The cause.** The pool spilled its smallest extents beyond that number, even when they were large ones, and so gave up its reserve. With none at hand the free tree couldn't be rewritten, and only that refills the pool.

**The fix.** Only small extents are spilled for their number. The large ones are bounded by their bytes.

**The test.** `space::a_pool_of_the_fewest_extents_keeps_its_large_ones` in the simulation.

**The cost.** None.
