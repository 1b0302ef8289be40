# The main job on separate machines

## The questions, written before any machine was started

240 mounts fill 32 cores at 29,000 files a second. So one machine can't load the leader, or its link, with a tenth of what the customer's mounts would.

1. **What fills first when 240 mounts have cores of their own?** We guess that it is the leader's link, by [the tallies of shared directories](../decisions/adding-up-stamps.md). And how many cores do mounts need for 400,000 files a second?
   That decides what to mend, and the size of the next cluster. It takes a few minutes on an empty volume: 8 stores, 5 servers, and 20 machines of 8 cores for the mounts.
2. **The customer's day.** Do 240 mounts make 400,000 files a second for 30 minutes on 3 billion files, within the limits, with the leader's machine lost half-way? That volume alone is three times our disk.
3. **The next target.** Do 1,000 library nodes make 1,000,000 a second for five minutes, with 500 searches a second?
