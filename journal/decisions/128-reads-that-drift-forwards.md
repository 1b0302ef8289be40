# Reads that drift forwards

## The problem

Reading a NetCDF-4 file that another node wrote took four times as long as on MooseFS. For 128 MiB that lie in order, the node made over 3,000 reads of the store, and set out to fetch each sector three times over.

HDF5 reads chunks of 16 KiB, and every few dozen it steps ahead to a page of its index and back. That ended the pass or the stride, which began again with no lead. The misses then had each area fetched too ([100](100-a-cache-of-data.md)),
and what the three had fetched and not used filled the room for fetches.

## The options

| Option | |
|---|---|
| Let a pass survive a small step | What it fetches waits to be read, so chunks that are skipped would fill that room |
| More room | The same waste, and more memory for 1,000 mounts |
| **Go by areas** | Short reads that have been through two areas of a MiB in a row, with three reads in each, are a *sweep*. The next areas go into the cache, and the other guessers stand aside (`node/fs/sweeps.rs`) |

100 turned down fetching an area because the one before it was fetched, since that has no bound. This counts the reads in each area, hits too, and goes no further ahead than it has come. So it at most doubles what was worth fetching.

## The figures

From `bench/everyday`, each on a node that had read nothing. A very busy machine, run alternately:

| | Reads of the store, before | After | Seconds, before | After |
|---|---|---|---|---|
| NetCDF, all of it | 3,070, 3,540 | 380, 397 | 2.28, 2.39 | 0.73, 1.10 |
| NetCDF, time series | 5,020, 4,980 | 840, 777 | 3.12, 3.02 | 1.90, 2.00 |
| HDF5 slices | 172, 172 | 161, 166 | 1.22, 1.51 | 0.87, 0.99 |
| `dd bs=8k` | 164, 163 | 154, 159 | 0.83, 0.65 | 0.50, 0.49 |

Asynchronous reads still reach the node one at a time, for the reason in [102](102-no-readdirplus.md). This, the strides and the areas are all that can overlap them.
