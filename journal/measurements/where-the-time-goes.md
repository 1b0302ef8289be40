# Where the main job's time goes, at full size

## The question, written before any machine was started

The next changes are chosen for speed, and all our profiles are of one crowded machine. **With 240 mounts on machines of their own and 3 billion files, are the machines busy, waiting for each other, or waiting for a few slow ones?**
32 cores can't say: they hold neither the rate nor the volume, and have no network. The cluster is the smallest that has held the job before: 36 stores of 2 cores, 11 servers of 8, and 24 machines of 8 with ten mounts each.
We guess that syncs and searches wait for the slowest store, and that writers by mount wait for shared directories.
