# A released file's data lies beneath its spans

## The problem

`shoal release` frees a file's sectors, and a missing sector reads as zeros. Reads come by mounts, open descriptors, mappings, rings, the library, snapshots and `copy_file_range`. None may ever see those zeros, and a file that changes during the copy must stay.

## Options

The first three were rejected by reading the code, and not built.

| | Why not |
|---|---|
| Stage at `open`, and release only files that are closed everywhere | The only way to learn that is to take the `Open` key, which waits for the last close and queues new opens behind it. Snapshots can't stage, and the library reads without opening, so reading from the bucket is needed anyway |
| Stage the whole file in whichever call meets it | A write-back or a fault would stage terabytes while a recall waits for it, and fail on a full volume |
| Compare times and size before freeing | Programs set times, and clocks go back |
| **Chosen:** the inode has an *offline range*, in which a missing sector means the object's bytes | |

Offline bytes are one more thing that a transaction can lack (`Miss::Chunks`). Objects never change, so no lock is pinned meanwhile. Freeing, staging and writing are then independent steps, each of which leaves the file right, so there is no recovery code and nothing new in the server.
A change is noticed by a mark in the inode, which every change to sectors or size removes. The mark is committed before the first upload, so pruning needs no lock and no grace period: list, then take a snapshot, then delete what no snapshot names.

## Smaller decisions

- **Objects of 8 MiB by plain `PUT`,** so that a crash leaves no multipart upload. Each mebibyte has a checksum that covers its place.
- **Staging is a chore.** As an ordinary write, it would make a fence end a mount that had only read.
- **`st_blocks` is 1,** since GNU tar takes 0 for one big hole without reading.
- **The inode ends in a byte that earlier builds can't decode.** Nodes don't check features, and builds of this same protocol would read zeros.
- **The change feed compares spans,** so it would report every release, and a backup fetch it all again. It now goes by `ctime` for such files.
- **Copies share the volume's id,** so a drill's `prune` would delete the original's newer objects. Each pack's name has its origin.
- **The kernel hides `O_TRUNC`,** so an open that only overwrites doesn't stage.
- **Keys are static.** Without them `object_store` would ask the cloud's metadata address.
- **Ceph's gateway is the test's server,** since the tests install Ceph already. It hung silently until it was given `ms_mon_client_mode=crc`.

## A wrong guess

The first simulated scenario expected an empty bucket after staging and pruning everything, and failed. The marks of a killed release keep their packs until the file is released again, changed or deleted. That costs space and no data. The scenario now finishes the release first.

## What an independent check found

| Fault | Mended by |
|---|---|
| A read fetched the object even for sectors written since the release. So with the object lost, newly saved bytes gave `EIO` | Fetching only for sectors that no span has |
| A read that waited for S3 gave `EIO` if the file was staged and pruned meanwhile | Running the transaction again. The failure counts only if it still needs that chunk |
| The threads for S3 belonged to the process, so a node in the child of a fork hung | Each node has its own |
| A copied `shoal up` directory at the same path pruned the original's objects, and two copies of one name each other's | The origin has the directory's identity and the claim's id |
| A whole release stopped if one file changed, and its object was pruned before it had been read back | The bucket's failure counts only if some file of the pack still has its mark |
| With `endpoint` forgotten, the data went to AWS | It has no default |
| Repair could pair an old inode, released and untouched, with newer spans, which the next release would free | Repair counts as a change. Found by reading, and has no test |

One suspicion was wrong. `prune` ignores temporary snapshots, but those serve only the change feed and the checker, which never read an object. A backup's snapshot has a name.

## What it costs

- A hole punched in the middle of an offline range is stored as zeros.
- Holes are uploaded as zeros, so a very sparse file is refused. Staging makes them holes again.
- Packs aren't compacted, and a file that was staged is uploaded anew.
- `prune` reads the metadata of every snapshot, and can't know of backups of the disks. A third check also made it delete the original's object, from an old copy that was poured into the original's own directory.
  No mark of origin tells that from the original. So `prune` now refuses a bucket without versioning, and no deletion of ours is final. The alternative was to have no `prune`, and pay for dead objects for ever.
- `object_store` brings an HTTP stack into the build.

## How fast it is

`96970923`, without link-time optimisation, on 32 virtual cores, three times on a new volume with one store. S3 was Ceph's gateway with one OSD on loopback, as `tests/trials/s3.sh` starts it. Each command was given a directory of files of random bytes.

| | Files | Seconds | Median |
|---|---|---|---|
| `shoal release` | 20,000 of 16 KiB | 2.58; 2.68; 2.58 | 7,750 files a second |
| | 4 of 256 MiB | 4.11; 4.21; 4.10 | 249 MiB a second |
| `shoal stage` | 20,000 of 16 KiB | 29.0; 29.3; 29.6 | 680 files a second |
| | 4 of 256 MiB | 2.07; 2.33; 2.28 | 449 MiB a second |

**Staging small files takes eleven times as long as releasing them.** Why wasn't looked into, and a distant bucket wasn't tried.
Afterwards every file's checksum was right through another mount, and `shoal check` was clean.
