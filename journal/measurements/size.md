# Size: the checker, fragments, one huge directory, the last address

Each of these was done once at the size given, on `accda3e`, on an 8-core virtual machine that ran nothing else. Stores were in
memory (tmpfs) unless it says otherwise. Nothing is extrapolated. `./test` has a small run of each.

## The checker

    shoal bench ingest --dir D --stores 4 --via library --nodes 6 --secs 200 --payload 0
    /usr/bin/time shoal check --dir D

42 million empty files with 139 million tags, in 2 GiB, took 4.4, 4.3 and 4.3 s and 260 MiB. That is **9.4 to 9.8 million files a second** on eight cores, where the aim is
5 million on 32. A volume of 124 million took 12 s and 266 MiB.

Memory doesn't follow the size of the volume. `Limits` in `check/src/lib.rs` bounds it, by design, to **3.3 GiB** and the leader's state:
48 jobs of 36 MiB, a cache of 512 MiB, and 1 GiB for naming the culprits on a damaged volume. On a terminal there is a progress bar. Elsewhere it writes a line to standard error
every 30 s, with what it reads and how many cores are busy.
[The journal](../decisions/013-checking-in-bounded-memory.md) has the method.

It also reads and verifies all file data, with no way to leave that out. A volume of large files thus takes as long as its disks need
to deliver them. The free tree is one job, and so is one directory however large.

## A hundred million free fragments

    shoal bench fragments --dir D

Eight nodes write two files each, by turns and a sector at a time, and one of each pair is deleted. That left 99,952,011 separate free extents.
The sectors are zeros, which the benchmark's nodes send to the store as discards, so the 819 GB take no room; all else is real.
A failover is timed from killing the leader until a new file is durable, and 1.5 s of it was the standby's patience, which is now 1 s.

| | Failover, s | Mount and a first sync, s | Largest server, MiB |
|---|---|---|---|
| Empty | 1.65, 1.56, 1.56 | 0.09, 0.09, 0.08 | 28 |
| While the deletion runs | 2.64, 2.30, 2.40 | | 352 |
| Fragmented | 1.54, 1.63, 1.63 | 0.09, 0.08, 0.08 | 32 |

Neither takes longer for the fragments, and in the middle of the deletion a failover stays within its 3 s. What a new
leader reads is bounded by settings: see [the horizon](../decisions/049-the-journals-horizon.md) and
[a mass deletion](../decisions/050-a-hundred-million-fragments.md). The deletion freed 89,000 fragments a second, and while one runs that fast, all writers are slowed.

The benchmark then destroys the root of the free tree. Rebuilding it and counting again took 56 s and 332 MiB. The volume checked clean in 23 s.

## A directory of a hundred million entries

    shoal bench directory --dir D

This one is `5e4b8d3`.

| Step | By | Entries | Time | The mount's memory | Largest server's |
|---|---|---|---|---|---|
| Fill | 8 library nodes | 100,000,000 | 40 s | 15 MiB | 1,256 MiB |
| `stat` at random | One thread, by mount | 20,000 | 0.37 ms each | 31 | 1,043 |
| Create at random | The same | 20,000 | 0.23 ms each | 65 | 1,054 |
| List | The same | 100,020,000 | 104 s | 73 | 1,169 |
| Unlink | 8 library nodes | 100,000,000 | 124 s | 62 | 1,633 |
| `rm -r` of the rest | One thread, by mount | 20,000 | 9 s | 61 | 660 |

The listing had every name once, by count and by a sum of hashes. `rmdir` was refused while there were entries, and the volume checked clean and
empty afterwards. On a slower machine `accda3e` took up to twice as long.

## Addresses near 2 PiB

    cargo test -p shoal --test e2e the_last_mebibytes

This test is at real size. On two disks of 2 PiB, a forged journal record takes all but the last 64 MiB of each. A mount writes 63 MB and 300 tagged
files there. A new server and a new mount read and search them, the checker passes them, and the test finds the data at the end of each store's last file.

## What a sparse store holds

    fio --name=o --filename=D/mnt/0/f --size=256M --rw=randwrite --bs=4k --norandommap \
        --rate_iops=1000 --fsync=50 --time_based --runtime=300; du -sm D/store

A store's files can be much larger than the space in use, because overwriting and deleting leave small free pieces. The leader
[gives those back](../decisions/051-giving-crumbs-back.md), in the time that it can spare. For a file of 256 MiB, with up to 128 MiB of journal, the two run side by side:

| The store's files on | When the writing ended | A minute later |
|---|---|---|
| tmpfs | 671 MiB | 478 MiB |
| ext4 | 955 MiB | 910 MiB |

Both were still growing when it ended. **Where holes are slow to punch, giving back helps little.** Give a store room for several times the data that is overwritten in small pieces, or
make the volume no larger than the room that there is.
